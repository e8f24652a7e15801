# Three empty store folders that 0.1.0 had opened took writes after the upgrade

Names: r2-vlate-1
State: open for some stand-ins that the earlier release has written to. The rest is fixed

## Who found it

An independent tester of the fixes, which is a model. Another model fixed it.

## How it showed

Three of four store machines booted without their volumes, and 0.1.0 ran there for 2 s. After the upgrade edits were confirmed, and the real disks were then refused. It is the remainder of [three-empty-stores](three-empty-stores.md).

## Cause

Any folder that an earlier release had opened counted as `INHERITED`.

## Fix

A folder with neither an object nor a mark is now `UNUSED`. To call it empty at once would refuse a sound cluster with many store nodes and few objects. So the node first compares itself with its peers. If one has an object for it, the folder is empty, and otherwise it is inherited.

If the earlier release ran for longer, it filled the stand-ins from the fourth node, and no folder shows that. So with more than three store nodes the first cold start also looks for every table's present files (`Inheritance`), and refuses if one is in no folder.

## What is open

Stand-ins that the earlier release has filled are still taken if no present file is missing, if there are only three store nodes, or if some store node's mark is of another era. That release had then already taken them as its own. Tables whose files are only on the real disks are damaged, and after the upgrade those disks are refused if they come back together.

No fix of these has been tried. The earlier release kept no record of its folders, so a missing file is the only evidence. Looking for one in clusters of up to three store nodes would also refuse each that merely has a damaged table. And the real disks would lack what the earlier release confirmed on the stand-ins.

## Cost

That first start reads two small files of each table and a byte of each other file, and needs every store node. A cluster of over three store nodes that had lost a file under 0.1.0 or 0.2.0-preview needs `cluster force --store` once.

## Test

`AdmissionTest.folderThatAnEarlierReleaseOnlyOpenedIsNotInherited` and its rows with `n`, and `EmptyStoresTest.threeFoldersThatAnEarlierReleaseFilledFromTheFourthAreRefusedAtTheUpgrade`.

`EmptyStoresTest.standInsForAllThreeFoldersThatAnEarlierReleaseWroteToAreRefusedAtTheUpgrade` is expected to fail. It shows the case of three store nodes.
