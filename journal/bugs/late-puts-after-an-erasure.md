# A put that landed after an erasure had ended kept purged rows

Names: erase-late-pack, the suspected breach of O25
State: fixed

## Who found it

A tester, which is a model, suspected it for S3. Another model showed and fixed it.

## How it showed

A proxy before SeaweedFS kept back a committer's first pack, and the committer was killed. The edit was sent again, the row deleted and the table purged. Once nothing was pending, the put was let through, and the value stayed in the bucket.
In the simulation, a merge's run that landed so late stayed too. That needs no bucket: a paused builder will do.

## Cause

[The earlier fix](erased-bytes-that-stayed.md) covered a late pack beside a segment. A claim's only pack became a new segment, and erasures that were done were never applied to segments.
A run is known as a purged table's by its owner's label, which was deleted with the runs that were there.

## Fix

The cleaner remembers which forms of segments it has seen to be clean, and applies all recorded erasures to any other. Labels stay until the usual sweep. They hold a table's name and a revision.

A put that is on its way can't be counted, so nothing is pending until it lands, and it is erased afterwards: a pack within two rounds, and a run when [the cleaner's pass](cleaner-lists-the-whole-store.md) reaches its owner, at one window a round. One that lands after the history has passed the purge waits for the sweep.

## Cost

While a purge is on record, 30 hours by default, a builder that takes up the cleaning reads the segments from before it once more.

## Tests

In `ErasedBytesTest`, `claimsOnlyPackThatLandsAfterTheErasureIsErased` and `runThatLandsAfterTheErasureIsDeleted` failed before the fix. `runsGoThoughTheirLabelGrowsBetweenItsListingAndItsRead` now asserts that the label stays, and that it is swept once the history has passed.
