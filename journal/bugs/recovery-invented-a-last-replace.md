# After a recovery, a table that was only merged into had a `last_replace`

Names: recovery-invented-a-last-replace
State: fixed

## Who found it

A tester, which is a model, saw it once. Another model repeated it on a cluster and fixed it.

## How it showed

A merge made a table, whose `last_replace` was null. After a backup and a recovery it was the time of that merge.

## Cause

Release 0.2.0 noted only the last upload, so that stands in for the last replace of a table that has had no merge. A backup and a recovery each dropped the count of merges.

## Fix

Both keep the count. The stored base already had a field for it, so no format has changed.

## Cost

None. A backup of an earlier release has no count, so a table from it still shows its last merge there, until its next upload.

## Test

`BackupTest.tableThatWasOnlyMergedIntoHasNoLastReplaceAfterARecovery`, which fails without the fix.
