# After a failed pass, a sync that merges erased a newer merge

Names: feed4-3
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A pass read a file and failed. A colleague merged a newer price. The next pass merged the same bytes over it, and said nothing.

## Cause

The committer moved the base back to the first pass, but gave the upload the later pass's place among the merges.

## Fix

`OpenedAt.backAt` gives it the revision of the commit that made its base. So every merge that was opened since comes later, even one that is still open. The sync now names that base even if no version has come since.
The upload is refused if a replace may have ended the stamps of such merges. A first pass at a table that doesn't exist has nowhere to note a base, which is [a bug of its own](sync-without-a-table-keeps-no-base.md).

## Cost

A merge that was opened shortly before the first pass, and committed after it, also wins over a file that is tried again.

## Test

`SyncTest.fileThatIsMergedKeepsItsPlaceAmongTheMerges` and `fileThatIsMergedLosesToAMergeThatWasOnlyOpenedBetweenItsPasses`, which failed before the fix.
