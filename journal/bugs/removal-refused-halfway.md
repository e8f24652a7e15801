# The removal of a store and serving node was refused halfway

Names: try28-3
State: fixed

## Who found it

A tester of the fix of try23-3. Testers and fixers are models.

## How it showed

Beside a drained node, the command said that a table has only one copy, after it had written cluster.json.

## Cause

The check before the change counted drained nodes as able to take a copy, and the one before each restart did not.

## Fix

Both count the same nodes.

## Cost

None.

## Test

`LostNodesTest.storeNodeIsNotRemovedIfTheRestartsWouldFindOneCopy`, with a drained node.
