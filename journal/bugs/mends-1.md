# A removed node refused lookups before its health check had failed

Names: mends-1
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

During `cluster remove`, a balancer went on sending a node its share for 4 to 6 s, and all of it got 503.

## Cause

Retirement failed `/health` and every request in the same instant. The notice began only with the SIGTERM that followed.

## Fix

A node that learns that it is retired closes its `Door`, and refuses only once that notice is over. The SIGTERM waits for the rest of the same notice.
Holding the retirement back instead would have needed a new message, and a door that opens again when a removal is cancelled.

After the notice, its refusal lacked `stopping`, by which the Java client and the checker know a node that has left. Where nobody watches `/health` the notice is empty, and `bin/check-all` met that gap before the SIGTERM in one lookup of 433. The refusal now has it.

## Tests

`AbsentNodesTest.removedNodeFailsItsHealthCheckAndGoesOnAnswering`, and one each in `DoorTest` and `ServingChangesTest`.
