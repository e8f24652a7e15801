# The changes of an expired version lost a clear

Names: reads-8
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A batch cleared a key and then patched it. Once that version's rows had expired, `changes` showed the patch alone, so a reader kept the cells that the clear had ended.

## Cause

A commit stores one entry for each key. The reader reported a clear only if that entry had no cells of the same version.

## Fix

Such an entry is listed as a `clear` and then a `patch`.

## Cost

A key may now appear twice in one version's changes. Nothing stored changes.

## Test

`HistoryTest.clearIsListedBeforeThePatchOfItsCommitOnceTheRowsHaveExpired`, which failed before the fix.
