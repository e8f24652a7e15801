# A fold and a purge ended a listing

Names: listing-across-a-reordering-purge
State: fixed

## Who found it

A model, while it fixed listing-across-a-purge.md. Other models fixed the cases below.

## How it showed

The next page of a listing of the current version got 410, if during the listing:

1. a purge took a large table below 32 MiB (fixed);
2. a purge wrote a small table anew that its differences took above that (fixed);
3. a fold followed a purge before the next page was asked for (fixed);
4. a purge followed a fold, with no commit since the listing began (fixed);
5. the same, and that fold took a large table below 32 MiB (fixed).

No wrong page is given.

## Cause

A small table is listed in the order of hashes and a large one in that of its file. A fold moves changed rows from a listing's end to their places. Only the erased files told which rows had been given.

## Fix of the first three

A purge keeps rows that were in row files in such, however few. All rows that were in keyed files become a difference, also those of a small table's own file, so they still come last and by hash.
A cursor whose files are gone starts over in the oldest layout that the history has, which is the purge's. The sum of hashes still guards against a wrong page, and only files that the purge wrote are read.

## Cost

A table that a purge has shrunk keeps an index on its copies until its next whole upload. One that a purge makes large is stored twice until the fold that is due at once.

## Fix of the fourth

After a fold, listings of one version are under way in two orders, and the older rests on the set of keys that the differences had. If no commit has followed the fold, the purge writes that set again, without the erased rows,
and lists a past base that has it as a difference over the purge's own row files. Both are runs of the purge's claim, so the eraser spares them, the sweep takes them by age, and the next purge erases them. The cleaner needed no new rule.

A listing whose files are gone tries the layouts from the oldest, with an empty page between two. The sum of hashes tells which one fits.

Such a purge writes the folded differences once more. It doesn't if the store has no room for uploads, or has lost them, and the listing then gets 410 as before.
Writing the whole table in both orders was dropped: it would double what a purge after a nightly file writes and keeps.

## Fix of the fifth

A fold too keeps rows that are in row files in such, however few, so the table keeps its index until its next whole upload.

## Tests

In `ListingsAcrossPurgesTest`, `listingGoesOnThoughThePurgeLeavesFewRows`, `listingGoesOnThoughThePurgeMakesItsTableALargeOne` and the first case of `listingsGoOnAcrossAFoldAndThenAPurge` failed before their fixes.
`earlierOrderHasNoErasedRowAndGoesWithTheNextPurge` guards the erasure. `listingWhoseRowsComeInAnotherOrderNowGetsNoWrongPage`, which now has a store without room, shows the 410.
`listingGoesOnAcrossAFoldThatLeavesFewRowsAndThenAPurge` failed before the fifth fix.
