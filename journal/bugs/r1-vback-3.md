# A segment with one bad block is never given up

Names: r1-vback-3
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

With one store node, a bit of a segment was flipped and a table in it purged. An hour later the value was still there, and the erasure pending.

## Cause

The cleaner gave an object up only if its first and last bytes were lost, and then gave none up (`r1-vback-4`). It is part of `damaged-pack-holds-up-erasures`.

## Fix

`Mender` reads a damaged claim's packs and segments in halves, down to single blocks. It saves all that it can read as the segment's next form, at the same addresses, with the trailers restored from the claim's list and the purged shares zeroed. Only then does it delete them. So no readable byte of another table is lost.

The unreadable blocks are given up, under three conditions. They have been unreadable for half an hour. They come to at most 256 KiB. And no present or kept version names the claim: the cleaner first moves all tables out of it, which fails for one that needs those blocks. The other cases [stay open](damaged-pack-holds-up-erasures.md).

## Cost

Past versions that needed those blocks stay unreadable even if a sound replica returns later. Quiet tables leave older segments early. The half hour starts again when another builder takes over the cleaning.

## Test

`ErasedBytesTest.badBlockOfASegmentKeepsNoPurgedRowsAndCostsNoReadableHistory` and `badBlockOfAPackKeepsNoPurgedRows`.
