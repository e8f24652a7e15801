# An accepted upload stayed with a builder whose disk hung

Names: r1-core-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A builder's folder was frozen, and a commit got 202. After 200 s it was still `building`, beside an idle builder.

## Cause

A builder passed an upload on only when its own work failed, and work on a hung disk never does. Nothing called such a disk unsound.

## Fix

A disk counts as unsound once a probe of it has taken 15 s, and its node as not ready. A sound builder takes over the uploads of an unsound one, under a new epoch.
Taking over from every slow builder was dropped: a large upload may itself be what slows each builder down, and would then never end.

## Cost

Such an upload waits for about 20 s.

## Test

`FailingBuildersTest.committedUploadMovesOffABuilderWhoseScratchDiskHangs`, which failed without the fix. The probe's part is shown only by the tester's script, which needs root and a loop device.
