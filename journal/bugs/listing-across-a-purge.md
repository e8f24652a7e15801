# A purge ended a listing of the current version

Names: listing-across-a-purge
State: fixed

## Who found it

An independent tester, which is a model, saw it twice. A model reproduced and fixed it. For rarer cases, see listing-across-a-reordering-purge.md.

## How it showed

A client paged through a table of 300,000 rows. A purge landed, which makes no version, and the next page got 410.

## Cause

A cursor is a place in one set of row files. A purge writes others and erases those. Apart from that, a version that was kept for a reader (`PagedVersions`) went on naming the erased files for as long as anybody asked for it.

## Fix

A cursor also has the number of rows that the listing has given, and the sum of their keys' hashes. If its files are gone, the listing skips that many rows of the new ones. If the sums agree, those are the rows that it gave,
and the rest is what it owes. If not, it gets 410 as before. Only the purged table is read, so no erased value can be served.

The rows of differences come last in a listing, so a purge now keeps the changed ones as differences, and the order stays. Kept versions are told apart by their base's file.

Keeping the old files for open listings was dropped: it delays the erasure for as long as somebody pages.

## Cost

Skipping reads the rows again. A request skips about 100,000 at most and then answers with an empty page, so pages may be empty before the end. A cursor has eight numbers, and an earlier build's is refused.
A purged table stores its changed rows twice until its next fold, and its next purge writes it anew. Other rows come in place of those given once in 2^64.

## Tests

`ListingsAcrossPurgesTest.everyRowComesOnce` and `versionThatWasKeptForAReaderIsNotReadFromErasedFiles`, which failed before the fix. On a cluster, a listing across two purges gave each of 300,000 rows once, with two empty pages.
