# A client lacks in an outage what it should have had locally

Names: user4-2, user4-5, java4-7, test3-clients-9
State: fixed

## Who found it

Independent testers, which are models.

## How it showed

- **user4-2.** A new process started just before the old one ended, in an outage. It never read their folder, logged nothing, and failed every event.
- **user4-5.** After a table that the client had used was dropped, each lookup in it asked a node. In an outage those events failed.
- **java4-7.** A cleaner of old files deleted a quiet table's file under a running client. The next process, in an outage, lacked that table.

## Cause

- Only `LocalFolder.restore` read the folder, once, and only if it got the lock.
- `LocalLookups.missingTable` said nothing of a table of which the client had seen a version.
- `LocalFolder.write` skipped a table whose version it had written, and never looked at the file again.

## Fix

A model fixed them, and three leads beside them.

- A client reads its folder at the start, even if another has the lock. Files are replaced whole or added to, so it sees what a crash would have left. Reading it only once it is free was weighed, and would have failed the events of the overlap.
- A tenant's list answers for a table that the client has read, if the list is known to be newer than the last version that the client saw. So a table that the client has just made again is never called missing. An enricher follows the list as soon as a local table is dropped.
- Each save looks whether the tables' files and the lock's are still there, and makes them again if not.
- **test3-clients-9.** An error such as `EIO` or too many open files counted as damage, and the tables were deleted. Such a file is now kept and tried again, until a node answers.
- A new token emptied the folder, and each table came back only with its next event, so an outage soon afterwards failed events. The index now ends with the names of its tables and lists, which any token can read, and a new client fetches those at once. The rows are still deleted, since only a node can tell what the new token may read.

## Test

`LocalFolderTest` has the folder's cases. `LocalTablesTest` has `droppedTableIsKnownToBeMissing`, `enricherLearnsOfADropWithoutAnEventAndFindsItsOwnNewTableAtOnce` and `newTokenFetchesTheFoldersTablesBeforeAnyLookup`.
The script of test3-clients-9 demands exactly one injected error, and strace injects one for each thread. It ran as a copy that allows the retry's error too, with the same verdict.

## Cost

Each save makes one `stat` for each table. The names of tables and tenants stay in the folder after a revocation.
A process that starts with a new token during an outage has no tables, as before. One that takes a folder over saves its own tables, and not those that the other fetched after it had started. It first [wrote erased rows back](takeover-writes-purged-rows-back.md), and [a further start lost the names](restart-wipes-the-folders-names.md).
