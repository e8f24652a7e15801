# Three empty store folders that 0.1.0 had opened took writes after the upgrade

Names: r2-vlate-1
State: open for stand-ins that lack only earlier versions or dropped tables. The rest is fixed

## Who found it

An independent tester of the fixes, which is a model. Other models narrowed it, in two steps.

## How it showed

Three of four store machines booted without their volumes, and 0.1.0 ran there for 2 s. After the upgrade edits were confirmed, and the real disks were then refused. It is the remainder of [three-empty-stores](three-empty-stores.md).

## Cause

Any folder that an earlier release had opened counted as `INHERITED`.

## Fix

A folder with neither an object nor a mark is now `UNUSED`. To call it empty at once would refuse a sound cluster with many store nodes and few objects. So the node first compares itself with its peers. If one has an object for it, the folder is empty, and otherwise it is inherited.

If the earlier release ran for longer, it wrote to the stand-ins, and no folder shows that. So the first cold start also looks for every table's present files (`Inheritance`), and refuses if one is in no folder.

At first that search was left out for up to three store nodes, and wherever some node's mark was of another era. It now always runs. It reads as a backup does, without naming an era, so store nodes of all eras answer it.

Both earlier releases were run on real processes with three store nodes. After 0.1.0 the upgrade met the stand-ins. After 0.2.0-preview it met the real disks, which were an era behind and lacked what the stand-ins had taken.
Without the search, both upgrades started with damaged tables. With it both were refused, and a mix of real disks and stand-ins then brought every table back whole.
Sound upgrades went through, also with one lost disk, and with a store node that had missed an era.

## What is open

Stand-ins that have every present file of every table are still taken. Earlier versions and dropped tables whose files are only on the real disks can't be read then, and after the upgrade those disks are refused if they come back together.

The search has not been extended to those files. The cleaner deletes them in the end, so one that is missing doesn't by itself show a wrong folder, and a mistake would refuse sound upgrades.

## Cost

That first start reads two small files of each table and a byte of each other file, and needs every store node, even if there are only three. A cluster that had lost a file under 0.1.0 or 0.2.0-preview needs `cluster force --store` once.

## Test

`AdmissionTest.folderThatAnEarlierReleaseOnlyOpenedIsNotInherited` and its rows with `n`. In `EmptyStoresTest`, `threeFoldersThatAnEarlierReleaseFilledFromTheFourthAreRefusedAtTheUpgrade` and `standInsForAllFoldersThatAnEarlierReleaseWroteToAreRefusedAtTheUpgrade`.

`EmptyStoresTest.standInsThatLackOnlyADroppedTableAreRefusedAtTheUpgrade` is expected to fail.
