# The last file was no repeat after a change of shards

Names: repeat-that-changes-shards
State: fixed

## Who found it

The checker, under faults. A model fixed it.

## How it showed

After `shards` was changed, the last file sent again was a new replace. So its first sending couldn't be undone. The checker had been loosened to allow that.

## Cause

Only a file that was stored as an empty difference could be a repeat, and new shards need a whole one.

## Fix

A whole file that has the last one's rows is a repeat too, and carries the tenure on as a merge that is stored whole does. The checker is strict again.

## Cost

Such a file is compared with the last one.

## Test

`ShardedFileTest.aNumberOfShardsTakesEffectAtTheNextReplaceEvenIfThatIsARepeat`, which now runs under the model.
