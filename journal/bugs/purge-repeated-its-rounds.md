# A purge repeated its rounds while the cleaner moved small files

Names: purge-repeated-its-rounds
State: fixed

## Who found it

The simulation, with the fresh seed 7100216 of `promisesHoldWhereFeedsMeet` on 37b38bd1. A model traced and fixed it.

## How it showed

Two purges wrote all of an unchanged table's outcomes again and again for a minute, and its merges waited for them.

## Cause

A round takes the runs that the last one hasn't seen, and knew them by their addresses. The cleaner moves packed files out of old segments. Where it did that during each round, each began anew.
Real clusters would need a very short `history_seconds` for that.

## Fix

A packed file is known by its length, checksum and rows, wherever it lies. With only that change, the seed passes on 37b38bd1.

## Cost

None.

## Test

`PurgesTest.runsThatTheCleanerOnlyMovedAreNotWrittenAgainByTheNextRound`, which fails without the fix.
