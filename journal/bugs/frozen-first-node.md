# A frozen node could not be removed if it came first in cluster.json

Names: try23-2
State: fixed

## Who found it

A tester of the fixes of removals. Testers and fixers are models.

## How it showed

`cluster remove --lost store-1` of a frozen node said after 82 s that store-2 was not ready.

## Cause

The first node that took a connection was the only witness of the others, and a frozen one takes connections.

## Fix

The node that goes is never the witness. Any other frozen node rightly stops the change.

## Cost

None.

## Test

`LostNodesTest.frozenNodeIsRemovedThoughItIsTheFirst` failed before the fix.
