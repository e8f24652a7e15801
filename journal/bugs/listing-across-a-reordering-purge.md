# A fold and then a purge still end a listing

Names: listing-across-a-reordering-purge
State: open

## Who found it

A model, while it fixed listing-across-a-purge.md. Another model fixed three of the four cases.

## How it showed

The next page of a listing of the current version got 410, if during the listing:

1. a purge took a large table below 32 MiB (fixed);
2. a purge wrote a small table anew that its differences took above that (fixed);
3. a fold followed a purge before the next page was asked for (fixed);
4. a purge followed a fold, with no commit since the listing began (open).

No wrong page is given.

## Cause

A small table is listed in the order of hashes and a large one in that of its file. A fold moves changed rows from a listing's end to their places. Only the erased files told which rows had been given.

## Fix of the first three

A purge keeps rows that were in row files in such, however few. All rows that were in keyed files become a difference, also those of a small table's own file, so they still come last and by hash.
A cursor whose files are gone starts over in the oldest layout that the history has, which is the purge's. The sum of hashes still guards against a wrong page, and only files that the purge wrote are read.

## Cost

A table that a purge has shrunk keeps an index on its copies until its next fold or whole upload. One that a purge makes large is stored twice until the fold that is due at once.

## What was tried for the fourth

It was designed, and not built. After a fold, listings of one version are under way in two orders, and the older rests on the set of keys that the differences had, which is only in files that the purge must erase.
The purge could write that set again as a second difference, and name it in a further base. But the cleaner keeps a former base's runs only by their age, and the eraser spares only what the table names, so both would need a new rule.
A mistake there loses data or leaves erased rows, which is worse than a 410. One order for every layout would end it too, but needs an index of the row files, which the store doesn't have.

## Tests

In `ListingsAcrossPurgesTest`, `listingGoesOnThoughThePurgeLeavesFewRows` and `listingGoesOnThoughThePurgeMakesItsTableALargeOne` failed before the fix. `listingGoesOnAcrossAFoldAndThenAPurge` is expected to fail, and
`listingWhoseRowsComeInAnotherOrderNowGetsNoWrongPage`, which now has the fourth case in place of the first, shows the 410.
