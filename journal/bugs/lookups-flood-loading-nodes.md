# After a power cut, the Java client's lookups over HTTP made the nodes' start up to three times as long

Names: lookups-flood-loading-nodes
State: fixed

## Who found it

A model, which [traced the wait after a power cut](../limits-after-the-fixes.md#3-after-a-power-cut) and fixed this.

## How it showed

Serving nodes took 26 to 63 s to load their copies under the load. Meanwhile they received 10 to 16 MB a second, their cores were full, and hardly a batch was answered whole.

## Cause

A node keeps its RESP port shut while it loads, but answers over HTTP from the copies that it has. One answered trial made the client send its whole load that way.
It sent each silent batch up to five times, and a late one no longer counted toward its eight. Each lookup of a table that wasn't loaded became a task on the thread that loads.

## Fix

A client thread that has had a RESP connection keeps at most 32 KiB of lookups unanswered over HTTP, with late and repeated ones. Those that queue take the first connection that opens.
With that bound off and on in turn, the last node was ready after 26, 14, 40 and 13 s.

A client that has never had a connection is unchanged, since HTTP may be its only way. So one that starts during the outage, or any other program that looks up over HTTP, can still slow the loading.

## Cost

A client that loses the RESP ports for good gets about 1,000 keys through in each round trip, for each thread. A table whose silent lookups fill those 32 KiB holds up its others.

## Test

`SurgeTest.nodesThatAnswerATrialWhileTheyLoadGetLittleOverHttpAndTheRestTakesTheFirstLink`, which failed before the fix.
