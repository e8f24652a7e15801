# A client lacks in an outage what it should have had locally

Names: user4-2, user4-5, java4-7
State: open

## Who found it

Independent testers, which are models.

## How it showed

- **user4-2.** A new process started just before the old one ended, in an outage. It never read their folder, logged nothing, and failed every event.
- **user4-5.** After a table that the client had used was dropped, each lookup in it asked a node. In an outage those events failed.
- **java4-7.** A cleaner of old files deleted a quiet table's file under a running client. The next process, in an outage, lacked that table.

## Cause

- Only `LocalFolder.restore` reads the folder, and only once.
- `LocalLookups.missingTable` says nothing of a table of which the client has seen a version.
- `LocalFolder.write` skips a table whose version it has written, and never looks at the file again.

## Fix

None was tried.

## Test

These are expected to fail: `LocalFolderTest.folderThatIsInUseAtTheStartIsReadOnceItIsFree`, `LocalTablesTest.droppedTableIsKnownToBeMissing` and `LocalFolderTest.fileThatIsDeletedUnderARunningClientIsWrittenAgain`.
