# A pipe is taken for the rerun of a cut one that began with the same bytes

Names: pipes-that-begin-alike
State: open

## Who found it

A model, while it fixed r1-vsync-5, of which this is the remainder.

## How it showed

A pipe is cut off, and a row is merged. A newer file is piped that differs only beyond what the first had brought. It takes the first one's base, so the merge stays on top of it. The run says so.
The other way round, the rerun of a pipe that was cut off before its first byte, or whose writer gives other bytes each time, takes a new base, and replaces that merge.

## Cause

A bare pipe is known only by its bytes.

## Fix

None is known. The bytes that the first pipe never brought can't be compared, so its rerun and another program's pipe look the same. Always taking the old base was r1-vsync-5, and never taking it was cut-pipe-rerun-erases-a-merge.
`--from` and `--idempotency-key` name the job, and `--restart` takes a new base.

## Test

`RerunTest.aPipeThatDiffersOnlyBeyondWhatACutOneBroughtDoesNotTakeItsBase` is expected to fail.
