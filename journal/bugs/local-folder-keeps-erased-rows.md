# A client's folder could keep erased rows

Names: none
State: fixed

## Who found it

A model that had not written local tables, by reading their code. No run showed it, and no release had it.

## How it would show

1. A purge, a drop or a revocation deleted a table's file, but did not sync the folder. After a loss of power the file could be back, and a process that started during an outage would answer from it.
2. A deletion that failed was never tried again.
3. If it failed in the middle of a save, the tables after it were passed over, and the list of their changed segments was lost. The next save appended only the later changes, so the file held old rows under a new version.
4. A block's checksum named its table, version and place, but not its seed. A file system that shows old blocks after a crash could mix two fetches of one version.

## Fix

Deletions are synced, tried again at each save, and no longer end a save. The checksum has the seed. The index is synced too, since a torn one loses every table.

## Cost

One sync every 2 s, and one for each batch of deletions, on the folder's own thread. Tables' files stay unsynced: under 4,000 edits a second, thousands of them change between two saves.

## Test

`LocalTablesTest.fileThatCouldNotBeDeletedIsDeletedLater` covers the second. The checker's local client restarts from old and torn files. No test cuts the power, or meets the third's race.
