# Near its quota, a tenant's nightly file of the same size got 507

Names: core3-5
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A table took 87% of its tenant's `storage_bytes`. Files of the same size with 8% of their rows changed got 507 from the second night on. So did shorter files, and merges that only removed rows.

## Cause

Such a file is stored as a difference, and the replaced file goes on counting beside it. No fold was due yet.

## Fix

An upload or merge whose difference finds no room is stored whole. A table's difference may take only that table's share of the room that is left, so that several uploads at once don't each count on all of it.
A merge's dry run stores nothing whole, so it guesses that size by the rows.

## Cost

Within about a sixth of its quota, some of a tenant's uploads and merges rewrite their table. At the quota, all that change anything do.

## Test

Two in `DifferencesTest`, which failed before the fix: `nightlyFileOfTheSameSizeKeepsWorkingAtTheQuota` and `mergeCanShrinkATableAtTheQuotaButNotGrowIt`. The tester's script passes.
