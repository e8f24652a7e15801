# The cleaner held a listing of the whole store

Names: invariant 9; listing-1; cleaner-lists-the-whole-store
State: open. The listings are fixed, but some tens of bytes for each object remain, as told below

## Who found it

A model, by reading. Another model worked out the size, and fixed it.

## How it showed

An upload or merge of over 256 KiB can leave a run and a label for the history's length. With their entries in the round's maps, those come to 734 bytes of heap, as measured on a copy of those maps with 200,000 owners. A builder of 512 MB ends at about 375 MB in use, so
some 480,000 would end even an idle one, at every start. That is under six a second for a day, or 125 GB, and no limit forbids it. No cluster was run at that size.

## Cause

Each round listed all runs, remnants, data files and parts before it deleted any.

## Fix

A round lists a `Window`: a range of owners, whole for each of them, that ends once a kind has one object for each 4 KiB of `cache_megabytes`. Whether an object is garbage depends only on its owner, so those rules are as they were. Three things rested on a whole listing:

- A damaged table's suspects are gathered over two whole passes, where they took two listings.
- A sweep keeps the owners that are outside the window.
- An erasure ends only with a pass that began after it, and in which no round failed to delete or met an older claim's packs.

That left the segments and their lists of shares, at one of each for every claim: about 3,600 for a committer with the default history, and more in step with `history_seconds`. A third model put those in the windows too.
The eraser makes its own pass over the segments, a window at a time, and remembers each one that it has cleared by a fingerprint of 8 bytes.

No listing of the whole store is held now. But the heap is still not bounded by a constant. A builder has about 40 bytes for each owner that waits in a sweep, as part of its mirror of the map; the addresses of tables' present files;
about 70 bytes an owner for each table that can't be read; and those fingerprints. None of these was run to its end.

## Cost

A pass takes a round for each window, so a builder of 512 MB needs 25 minutes for 800,000 runs. Deletions wait up to that long, and erasures waited two or three times as long, until [a later fix](slow-pass-of-the-cleaner.md), which also replaced the rule for their end. A store of one window is cleaned as before, but for a second listing of its segments in each round. Windows have since become a fifth smaller.

## Test

The simulation's stories with a small cache have windows of 64 objects. With 8, as a trial, three of them broke no rule but had garbage left at their deadline, and passed when given longer.

`LargeStoreTest`: its first test fails without windows, and two others failed when the rules for suspects and erasures were taken out.

`cleanerHoldsFewSegmentsAtOnce` failed until the segments had windows.

`builderHoldsNoMoreOwnersWhenTheStoreHasFourTimesAsMany` is an expected failure. It counts the owners in the sweeps that a builder mirrors.

On a cluster with windows of 256 objects, 350 of 700 tables were dropped, and the other 350 then exported whole.
