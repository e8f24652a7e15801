# Purged rows stayed in a quiet serving node's spill file

Names: suspected (SpillFile)
State: fixed

## Who found it

An independent tester, which is a model, read it in the code. A model fixed it.

## How it showed

A slot kept its bytes after the last reference to it had gone. It takes a node whose small tables overflow their share of the heap, and a collector without a clock:
the serial one of a crowded machine, or the operator's own. The usual ZGC collects everything each minute.

## Cause

A slot is zeroed once the collector finds it unreachable, and a quiet node may never collect its old objects.

## Fix

While any slot is in use, the node asks for a collection every five minutes. Counting references would need every lookup to take part, and a mistake there would serve wrong rows.

## Cost

Under the serial collector, such a node pauses for a full collection that often. `-XX:+DisableExplicitGC` defeats the fix.

## Test

`CopyFolderTest.spilledFileIsErasedThoughNothingElseCallsTheCollector`.
