# A client that takes a folder over writes purged rows back

Names: try-client-5
State: fixed

## Who found it

An independent tester, which is a model.

## How it showed

Two processes shared a folder, and the second reached no node. The first erased a purged row from the folder, saved version 3, and ended. The second replaced that with version 1, and a third process answered with the purged row in an outage.

## Cause

A client that got the folder's lock wrote its tables with no look at what was there. Since [a busy folder is read at the start](local-tables-missing-in-an-outage.md), it needed no node to have any. By the code, 0.4.0 does the same if the second process is cut off later.

## Fix

A model fixed it. `FolderTakeover` notes when the lock was taken, and which files were there.

| The client's table | Then |
|---|---|
| Has been current since the takeover | It is saved, since the client has heard of all that the last user had |
| Has not, and the folder has a version that is no newer | It is saved. A purge rewrites the file, so that version is after any purge that the last user knew of |
| Has not, and the folder has a newer version | That file stays |
| Has not, and the folder has no file | It isn't saved, since it may have been erased |

A file's own first version counts beside the index's, since the last user may have died between the two. Tenants' lists go by their dates.

Writing nothing until a node has answered was weighed. It would keep purged rows in the folder where the last user was the one that was cut off.

## Test

The three tests `clientThatTakesAFolderOver…` of `LocalFolderTest`, and one in `LocalTablesTest`.

## Cost

A client that takes a folder over in an outage doesn't save the tables that the folder lacks until the outage ends. That is all of them if the last user had another token. With nodes up, those are saved 2 s later than before.
