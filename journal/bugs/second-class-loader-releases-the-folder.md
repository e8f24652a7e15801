# A second class loader released the folder's lock

Names: hazard4-3, user4-3
State: fixed

## Who found it

Two models, as testers of 0.4.0.

## How it showed

Two Flink jobs in one task manager named one folder. Another process then took the folder, and deleted the first job's files.

## Cause

Closing any descriptor of a file releases the process's lock on it. A static set kept a second client from opening the file, but each class loader has its own.

## Fix

`FolderLock` first takes a shared lock on another file, `almanac-gate`. The JVM's own table of locks spans class loaders, and grants that once. Only its holder opens `almanac-lock`. A system property could have served as well, but applications replace and copy those. A client of 0.4.0 in the same JVM knows no gate, so all jobs of a task manager need the new one.

## Test

`LocalFolderTest.lockHoldsThoughAnotherClassLoaderTriesForIt`, which failed without the fix.

## Cost

One more empty file in the folder.
