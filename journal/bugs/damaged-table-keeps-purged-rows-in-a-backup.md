# One damaged table keeps all tables' purged rows in a followed folder

Names: damaged-table-keeps-purged-rows-in-a-backup
State: open

## Who found it

An independent tester, which is a model, by reading. Another model wrote the test.

## How it showed

While a table is damaged, a follower merges and deletes nothing. Rows that are purged from other tables stay in its folder beyond `--keep` hours, until that table is mended, replaced or dropped.

## Cause

An earlier point may be all that is left of the damaged table, and a point holds every table.

## Fix

None was built. To keep only the last point with that table would still keep the rows that were purged after it. A cure would save the damaged table apart from that point, in a file that `recover` and `--keep` know as such.

## Cost

None.

## Test

`FollowingBackupTest.purgedRowsLeaveTheFolderThoughAnotherTableIsDamaged`, which is expected to fail.
