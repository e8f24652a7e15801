# Three store folders that lack only their last second are taken

Names: three-stores-lose-their-last-second
State: fixed

## Who found it

A model, as the remainder of its fix of [three old stores](three-old-stores.md).

## How it shows

Three store nodes end within about a second of the first write after their snapshots, and all get those snapshots back. None refuses, and the tables that were written in that second answer `table_damaged`.

## Cause

A folder's stamp follows its objects by up to a second, so the map has no later one.

## Fix

Another model fixed it. Each edit's swap already carries a stamp: the revision that it leaves on the table's pointer. A store node that starts without proof of its disk looks for the files of the tables whose pointers are later than its own stamp (`LastWrites`).
It refuses if one is in no folder. It skips the search if every object has a holder that ran on or has proof, so a single restart never makes it.

The stamp in the folder now follows the map even when no objects arrive. So files that are lost more than a second after their table's last write still damage only that table.
A planned stop stamps the folder too. The first version didn't, and two tests of `FollowingBackupTest` that lose files just after a stop found the node refusing.

The proposal was to sync a stamp before answering each put, and to send it with the swap. That was dropped on paper, and not for its cost. A put is confirmed by two of three nodes, so the swap has only their stamps.
The third would pass, and the other two would heal from it as lost disks do, without the write.

## Cost

Nothing on the path of a write, and no format changes. A store node syncs its stamp once a second while the map changes. After a power cut of three store nodes, each fetches the whole map, and reads a byte of each file of the tables that were written in its last second.
If such a table has really lost a file, the nodes refuse until one is forced. Such a folder is byte for byte one that was rolled back.

## Test

`EmptyStoresTest.storeIsRefusedWhenThreeDisksLackOnlyWhatCameAfterTheirLastStamps` was the expected failure. It used to copy the folder's last stamp into the snapshot, which made a folder with a later stamp than its objects, and no rollback leaves that.
It now takes the map's stamps back to the snapshots', and also puts two real disks back. `threeDisksThatLackTheirLastSecondGoOnOnceOneIsForced` and `filesThatAreLostLongAfterTheirWriteStopNoOtherTable` guard against refusing too much.
