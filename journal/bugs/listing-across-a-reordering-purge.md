# A purge that changes the order of rows still ends a listing

Names: listing-across-a-reordering-purge
State: open

## Who found it

A model, while it fixed listing-across-a-purge.md.

## How it showed

A purge takes a large table below 32 MiB during a listing of its current version, and the next page gets 410. By the code, so does a small table that its differences take above that, and a fold and then a purge during one listing.
No wrong page is given.

## Cause

A small table is listed in the order of hashes and a large one in that of its file. A fold moves changed rows from a listing's end to their places. Only the erased files told which rows had been given.

## What was tried

The fix for the usual case keeps the order where the table keeps its form. A purge could also keep the form, which was not built. After a fold the old order is only in the files that the purge must erase.
One order for every layout would end it, but a page in the order of hashes needs an index of the row files, which the store doesn't have.

## Tests

`ListingsAcrossPurgesTest.listingGoesOnThoughThePurgeMakesItsTableASmallOne` is expected to fail. `listingWhoseRowsComeInAnotherOrderNowGetsNoWrongPage` shows the 410.
