# A purge on a builder with a hung disk stopped all merges of its table

Names: r1-core-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A builder's folder was frozen as a purge reached it. The retry got 200 from another builder, and a merge of one row then got no reply for 190 s.

## Cause

Merges waited for as long as the purge's node said that it still held its pause, and a stuck attempt says so for ever.

## Fix

Merges pass the pause of a builder that has marked its disk as unsound. The pause only saves work, and the committer's checks keep both right.

## Cost

Merges still wait until the hang is noticed, some 20 s. A purge whose disk comes back may have to start over.

## Test

`FailingBuildersTest.mergeWaitsForNoPurgeOnABuilderWhoseScratchDiskHangs`.
