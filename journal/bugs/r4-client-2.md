# A job's next file was taken for a rerun, and not saved

Names: r4-client-2, r4-vsync-1, r4-vsync-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A job merged numbered files. The first run was killed after its commit, and never repeated. The third file set a value back, so it had the first one's bytes. Its run printed the first outcome and exited with 0.

## Cause

A run takes the key of an unsettled one with the same options and bytes, since a rerun may dump to a new temporary name.

## Fix

The two meanings differ only if another upload has followed the first. The command then exits with 8 and says what to do for each, if the path or program differs. Bare pipes have neither, so their record notes that the same user has committed an upload since. At first only another pipe counted, as a tester of the fix found (r4-vsync-2).

## Cost

A true rerun under a new name, after another upload, exits with 8 where it exited with 0. So does each later run with those bytes, until they change or a person passes `--restart` (r4-vsync-1). To end the record sooner would let a retry commit twice.

## Test

`RerunTest.theNextFileWithTheBytesOfAnUnsettledOneIsNotCalledSaved`, which fails without the fix.
