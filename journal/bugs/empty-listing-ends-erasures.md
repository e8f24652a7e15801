# A store that looked empty ended every pending erasure

Names: ops3-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

After a purge, the S3 address led to an empty bucket for 10 s. `pending_tables` fell to 0, and the purged value stayed in the real bucket.

## Cause

[Puts were checked against the mark](emptied-bucket-takes-puts.md), but listings, misses and deletions were not. By the code the same held for store nodes without their volumes, and for all else that rests on an absence: sweeps, verdicts of damage or expiry, and the end of a change of stores.

## Fix

The store no longer gives such an answer to a process that has seen the mark, so no caller needs a check of its own.

- On S3 the mark is asked for before and after a listing, and after a miss or a deletion.
- Requests say whether their sender has seen the mark. To such a sender, a store node without one vouches for no absence and for no repair. A node that is starting still gets plain answers, since it needs them to adopt or refuse a store.
- The eraser doesn't count a segment as dealt with if it was listed and then missing.

A backup never holds the mark, and [was fixed later](backup-of-an-empty-store.md).

## Cost

Two `HEAD`s for each S3 listing, and one for each miss and deletion. Not timed. One more header between nodes, which an older node ignores.

## Test

`S3ObjectStoreTest.bucketThatHasLostItsMarkProvesNoAbsence` and `StoreErasTest.storeWithoutAMarkProvesNoAbsenceToOneWhoHasSeenItMarked`, which failed before the fix.
