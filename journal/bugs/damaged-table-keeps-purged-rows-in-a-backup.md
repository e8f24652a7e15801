# One damaged table kept all tables' purged rows in a followed folder

Names: damaged-table-keeps-purged-rows-in-a-backup
State: fixed

## Who found it

An independent tester, which is a model, by reading. Other models fixed it.

## How it showed

While a table was damaged, a follower merged and deleted nothing. Rows that were purged from other tables stayed in its folder beyond `--keep` hours.

## Cause

An earlier point may be all that is left of the damaged table, and a point holds every table.

## Fix

Before the last point with a damaged table goes, `Rescues` saves that table alone, in an ordinary full backup that lists all others as lacking. It is written again whenever one of its tables is no longer damaged, and goes with the last. If that point can't be read either, the follower fails loudly and deletes nothing.

## Cost

While a table is damaged, each tidying reads every point's header and that table's saved files.

## Test

`FollowingBackupTest.purgedRowsLeaveTheFolderThoughAnotherTableIsDamaged`, which also recovers the rescued table. It failed without the fix.
