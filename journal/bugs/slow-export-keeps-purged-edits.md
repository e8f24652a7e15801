# A slow export kept purged rows on its builder's disk

Names: try24-3
State: fixed

## Who found it

A tester of the cleaner's fixes. The tester and the fixer are models.

## How it showed

An export of 200 MB was read at 50 kB a second during a purge. The erasure ended, and the purged rows were still in the builder's `scratch/` 600 s later. The promised hour was not waited out.

## Cause

A scan keeps the table's edits on its node until it is closed. The cleaner closed the export's claim, but the export failed only at a missing object, and this purge had left the row files.

## Fix

An export looks at its claim after each slice, and every 5 s while it waits for its reader. It ends once the claim is closed.

## Cost

Every export that began before a purge of its table is cut off, and so is one whose builder was silent for long enough to lose its claims.

## Test

`ErasedBytesTest.stalledExportKeepsNoPurgedFile` now demands that the export ends, and failed before the fix. Its check that the export is still running moved from after the erasure to before it.
