# A node calls a table absent after it has answered from it

Names: r3-core-4
State: fixed

## Who found it

An independent tester of the core, which is a model.

## How it showed

After a restart in an outage, a serving node gave a stale `table_not_found` for a table whose row it had just forwarded.

## Cause

Only answers with rows were held to the node's floors. The borrowed map was older than the table.

## Fix

Without a fresh barrier, a node calls a table absent only if its map reaches all that this or an earlier process has answered from that table.

## Cost

Such a lookup gets 503. So does one of an absent table that shares its place in the proof with a table that was forwarded past the borrowed map.

## Test

`FloorsTest.borrowedMapDoesNotDenyATableThatTheNodeHasForwarded`, seen to fail without the fix.
