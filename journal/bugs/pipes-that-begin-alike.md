# A pipe that began like one that was cut off took its base

Names: pipes-that-begin-alike
State: fixed

## Who found it

Independent testers, which are models. Another model fixed it.

## How it showed

A new file lost to merges that had come since the cut pipe.

## Cause

The command guessed from a pipe's first bytes whether it was a rerun.

## Fix

It no longer guesses. A pipe after a cut one is a new upload, and merges stand against it by themselves.

A pipe that overwrites edits or merges then still ended those between the two runs. Each pipe now has a record from its start, and such a rerun exits with 8 if anybody has written since. See [the decision](../reruns-of-commands.md#only-the-same-bytes-are-a-retry).

## Cost

That run needs `--restart`.

## Test

`RerunTest.aPipeThatDiffersOnlyBeyondWhatACutOneBroughtDoesNotTakeItsBase`, which was an expected failure. `aPipeThatWasCutOffOverwritesLaterWritesOnlyIfItRestarts` and `RerunMatrixTest` have the rest.
