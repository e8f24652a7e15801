# A serving node that restarted in an outage answered only 503

Names: restart-in-an-outage
State: fixed

## Who found it

A model, with a script of double failures.

## How it showed

With all pointer nodes down, a serving node that restarted refused every lookup until they were back, though other copies still answered.

## Cause

Without a map it could check no token, and knew of no table.

## Fix

It [asks the nodes that lived on, and forwards](../slow-nodes.md#a-node-that-starts-without-a-map). It still doesn't answer from its own disk.

## Cost

None outside such an outage.

## Test

`StrandedNodesTest`.
