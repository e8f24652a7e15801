# An open merge with a base refused a purge

Names: test3-core-8
State: fixed

## Who found it

A model read it, and an independent tester, which is a model too, showed it.

## How it showed

While a merge with `base=N` or `on_conflict=refuse` was open, a purge got 409. The contract says that open merges hold up no purge.

## Cause

A merge that outlasts a purge moves its base to it. That would hide a conflict, so such merges were not allowed to outlast one.

## Fix

They outlast it, and keep their base. Their conflict is told by the table's version alone. The dry run of a merge still refuses a purge, like any other dry run.

## Cost

None.

## Test

`FeedsTest.mergeThatRefusesConflictsHoldsUpNoPurgeAndStillRefusesThem` failed before the fix.
