# The cleaner deleted another tenant's readable history

Names: r1-vback-4
State: fixed

## Who found it

An independent tester, which is a model. Another model worked on it.

## How it showed

With one store node, a bit was flipped at each end of a segment, and a table in it purged. Half an hour later the segment was deleted, and with it 30 versions of another table that could still be read.

## Cause

The cleaner took two lost bytes for a lost object, but store nodes serve a segment's sound blocks.

## Fix

The giving up of damaged objects is deleted. The cost is that `damaged-pack-holds-up-erasures` is as wide as before it.

## Test

None has damage at both ends. In `ErasedBytesTest`, `badBlockOfASegmentKeepsNoPurgedRowsAndCostsNoReadableHistory` and `partlyReadablePackWithoutAListKeepsItsSoundBlocksAndTheErasurePending` check that sound blocks stay.
