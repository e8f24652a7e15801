# One slow store node ended a builder

Names: memory-2
State: fixed

## Who found it

A model, by reading and then with a script. The same model fixed it.

## How it showed

One of three store nodes was stopped for 300 ms at a time, so that it still answered probes. The third upload of 900 MB, one at a time, ended a builder of 512 MB. Its heap had 282 MB of row files whose puts had been answered.

## Cause

A put is done once a majority has it, and its caller then stops counting it. The content was kept for the last node, up to 512 MiB for each whatever the heap, even where that node was to pull it from another.

## Fix

A put lets go of its content once it is decided. What is still on its way directly may take a thirty-second of the heap for each node. Past that, the node is left to repair, as before.

## Cost

If a pull fails after the put was answered, the last copy comes by repair and no longer from the builder.

## Test

`TrailingPutsTest`, which fails without the fix. The bound on direct sends has no test.
