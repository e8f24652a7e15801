# A forced start that loses a purge, or several replaces, damages the whole table

Names: test-oper-2
State: open

## Who found it

An independent tester, which is a model.

## How it showed

One of three pointer nodes was down for two minutes. The other two lost their disks, and the third was forced. A table that was purged in those minutes got `table_damaged` for exports and edits, though no row had been deleted. So did one that was replaced five times.
Only the writes that the disk lacks should be lost.

## Cause

The cleaner deletes data files, and a purge's runs and shares, as soon as the newest map no longer needs them. The older map still names them.

## Fix

None was tried. The cleaner could wait until every voter has the revision that freed them. For older disks, the start could take the table's newest snapshot that the store has.

## Test

`OlderMapTest.tableOutlastsTheLossOfAPurgeOrOfMoreReplacesThanItsHistoryKeeps`, which is expected to fail in both cases.
