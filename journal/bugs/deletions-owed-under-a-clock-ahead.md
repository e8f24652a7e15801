# A returning store node kept what a writer with a clock ahead had put

Names: deletions-owed-under-a-clock-ahead
State: fixed

## Who found it

A model, by reading. Another model showed and fixed it.

## How it showed

An object whose seal was an hour ahead was deleted while a store node was away. That node still had it after its return, and its peers could copy it back.

## Cause

`OwedDeletions` leaves out what was put after the absent node last answered, which bounds its file. It compared the writer's clock with its own, and allowed 10 minutes.

## Fix

The time of the absence is now the later of the node's own clock and the latest seal that it has held. It is taken when the absence is noticed.

## Cost

After a writer's clock has been far ahead, the file notes all deletions while a node is away, at about 90 bytes each, until real time has caught up.

## Test

`StoreNodeFaultTest.nodeThatReturnsDropsWhatAWriterWithAClockAheadHadPut` fails without the fix.
