# A folder served old rows under a new version

Names: client4-2
State: fixed

## Who found it

A model that reviewed 0.4.0 suspected it, and another showed it.

## How it showed

The application ran out of heap during a save, and went on. The next process read old rows from the folder, as fresh and under the new version.

## Cause

Each save took the tables' lists of changed segments. An error ended it early, and the next save appended only the later changes. Nothing in the file told of the gap.

## Fix

A list of changes names the version that it starts from. The writer appends only to a file that ends with that version, and otherwise writes the table whole. Each head in the file names it too, so the reader takes a gap for damage. The format's name has changed, so older folders, which may be wrong already, are emptied. An error in the folder's thread now also [starts the local tables anew](../errors-in-the-client.md).

## Test

`LocalImageTest.fileThatLacksOneChangeIsNeverRead`, which failed without the fix.

## Cost

The first start of the new client fetches all tables again, and has no local answers if the cluster is down just then.
