# A proxy could hide a cut export

Names: cut-export-looks-whole
State: open for plain CSV in other clients

## Who found it

Independent testers, which are models. Another model fixed it.

## How it showed

It was read from the code: some proxies end an aborted reply as if it were whole.

## Cause

Only HTTP's framing showed the cut.

## Fix

The Java client, and so the command, asks for CSV in one zstd frame, and demands Parquet's closing mark. Other clients still need a proxy that passes an abort on.

A node now also holds back the line break that ends each piece of plain CSV. So an export that stops between two pieces doesn't end with one, and an upload's guard refuses it as cut. That only narrows the bug: curl still exits with 0, and a node that dies inside a piece may stop at a line's end.

Only `Content-Length` would make every client fail. That takes a pass over all rows before the first byte, which doubles the work and outlasts a proxy's patience for a large table, so it was not built. A trailer is dropped by the same proxies.

## Cost

The node compresses each such export, on one thread. That was not timed. Each piece of plain CSV is copied twice more.

## Test

`RetriesTest.exportThatAProxyEndsEarlyFails`, which fails without the fix. `CutExportsTest` has the pieces, and `exportTellsItsLength` there is expected to fail.
