# A log that could not be wiped stayed if its bad sector had a live record's header

Names: r3-vstore-3
State: fixed

## Who found it

An independent tester of the fixes, which is a model. Another model fixed it.

## How it showed

A sector went bad under one of three running store nodes. A purged cell stayed in that log, though both peers were sound.

## Cause

The records to move out of the log were found by a scan, which sees no header in a bad sector. So one stayed, and kept the file.

## Fix

For such a log they are taken from the catalog. One that can't be read is then reported, and replaced from a peer.

## Cost

None.

## Test

`HiddenRecordsTest.logThatCannotBeWipedGoesThoughTheBadSectorHasALiveHeader`.
