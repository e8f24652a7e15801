# A forced start from a restored or long replaced disk can damage tables

Names: restored-pointer-disk-names-deleted-files
State: open

## Who found it

A tester, which is a model, named it as the rest of [test-oper-2](forced-start-loses-a-purge.md).

## How it shows

The forced pointer node's disk was put back from a copy, or the node was replaced by a spare, or it has been away for over a day. A table that was purged since, or replaced more often than `history_uploads`, or whose version has left the history, gets `table_damaged`.

## Cause

The cleaner waits only for disks that it can know of. It can't keep files for every copy that anyone has made, since a purge must erase them.

## Fix

None was built, for lack of time. The start would have to go forward instead. Before each deletion, the cleaner would save the map that it went by in the store, and a forced start would take that where it is later than the log.
That needs a level, a put of the whole map that a full store takes, and the erasure of earlier copies. Snapshots alone won't do, since the store can't tell which of them were committed.

## Test

`OlderMapTest.tableOutlastsThatAlsoOnADiskThatWasPutBackFromACopy`, which is expected to fail.
