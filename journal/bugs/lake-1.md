# A lake table's folder, or a failed run's, was loaded with its deleted rows

Names: lake-1, public-6, public-7
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

The refusal of an Iceberg table advised its `data` folder, which loaded the files of every snapshot. A failed Databricks run's files, leftover `-of-00004` parts and a README became rows too.

## Cause

The command and the sync each had a list of rules, and neither looked above the folder.

## Fix

`Export` and `LakeTables` decide for both: see [the page on folders](../folders.md).

Keys that may not list the prefixes above a source can't see a table's log there. To refuse all such keys would stop most careful setups. So the sync refuses only what such a table would show: Parquet files with a UUID in their names or below `data/`, and neither a marker nor a manifest. A writer that names its files otherwise, in a folder of another name, would still pass; none is known.

## Cost

Three list requests for each level above a changed prefix. An export that looks like that, under such keys, needs a marker, a manifest or the right to list.

## Test

`noFolderOfALakeTableIsTakenForAnExport` and the tests of READMEs, in `SyncWritersTest` and `WarehouseFilesTest`, fail without the fix. `ExportTest` has the names. The layouts are written by the tests, not by those products. `folderThatMayBeALakeTablesIsRefusedIfItsKeysMayNotLookAboveIt` has the narrow keys.
