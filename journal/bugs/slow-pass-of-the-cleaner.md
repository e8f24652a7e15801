# In a very large store, purged bytes stayed for over an hour

Names: slow-pass
State: fixed

## Who found it

An independent reader, which is a model, in [the fix of the cleaner's listing](cleaner-lists-the-whole-store.md). One model showed it in the simulation, and another fixed it. No cluster was run at that size.

## How it showed

With 150 windows of runs, a purged run whose window had just passed was still there after 120 rounds. Two more leads of the reader's were real:

- A builder that restarted every other round never reached the last of ten windows.
- An erasure that waited for a segment could end only in a round that ended a pass.

The third has [a file of its own](erasure-ends-beside-spared-files.md).

## Cause

A round looked at one window, and rounds are 30 s apart. The pass's place is only in memory, and nothing recorded that a pass had been clean.

## Fix

A round goes on to the next windows, for no longer than its pause, while that brings an erasure nearer, and in a builder's first pass. The pause always follows, and the steps that count rounds, such as the lapse of a backup's hold, still come once a round.

`Clearances` keeps for each erasure which owners are seen to be clean. That may begin anywhere in a pass, and lasts once it is whole. An erasure that then waits only for segments hurries nothing.

The place is still only in memory. A builder that never lives for one hurried pass doesn't reach the last windows.

## Cost

In a store of several windows, the cleaner lists for up to half of its time after a start and after a purge, and its rounds are then up to twice as far apart. That lasts while a window keeps failing. A store of one window is cleaned as before.

## Tests

In `LargeStoreTest`, these failed before the fix: `purgedRunGoesWithinTheRoundsOfAnHour`, `lastWindowIsReachedThoughTheBuildersRestartEveryOtherRound` and `erasureThatWaitsOnlyForASegmentTakesOneWindowARoundAndEndsWithThatSegment`.

`erasureWaitsForThePacksOfAnOlderClaim` failed when that rule was taken out. It now holds for the round that ends an erasure, and not for each window: packs are listed whole, and no claim has both packs and runs.
