# A busy table's edits fell far behind when commits were slow

State: fixed

## Who found it

A model, in runs on separate machines. A model fixed it. Both causes are in 0.2.0's code, which was not run for this.

## How it showed

With a slow pointer leader during a replace, commits took 0.3 s, but the replaced table's edits waited 9 s or got 429.

## Cause

The window for floods held the tenant to 50 edits, though it harmed nobody. And each saved part of the upload split the table's edits into another batch.

## Fix

The window keeps room for a rate while most edits are quiet tenants'. Edits and saved parts pass each other to join a batch. See [the runs](../cluster-waits.md#the-replaced-tables-edits).

## Cost

A flood that has under half of a committer's edits keeps about 3,000 a second.

## Test

`EditWindowTest.busyTenantIsNotHeldBackWhenCommitsTurnSlowForAll` and `SmallPartsTest.partsAndEditsThatComeInTurnStillShareTheirCommits`. Both failed without the fix.
