# A cut upload left two audit lines, and a stopping node's refusal none

Names: audit-twice, audit-stopping
State: fixed

## Who found it

Independent testers, which are models, saw each once. A model showed them on a cluster, and fixed them.

## How it showed

A client left during an upload through a serving node: that node and the builder each logged 408. If it left after the last byte, the builder logged 200 and the serving node 408.
If it left just after the head, the relay didn't notice, and no line came in the next seconds. A stopping node answered 503 to a valid token, and logged nothing.

## Cause

The relay left the line to the builder only if it had begun to pass the reply on. It set its handlers once it had a connection to the builder, which may be after the client has gone.
A stopping node refused before it had looked for the route or the token.

## Fix

The line is the builder's once its reply has reached the relay. A builder leaves none for a request that the relay cut before its end, and the relay's timer notices a client that is gone.
A request that is turned away before its token's check has a line if the node knows the token.

## Cost

If a serving node dies while it passes a file on, no node has answered and none logs it. Nothing is written then. A frozen builder that was given up, and then commits, still adds its own line, since that is what happened.

## Tests

`OperatorsTest.uploadWhoseClientLeavesHasOneAuditLineThoughItWasPassedOn` and `stoppingNodeAuditsWhatItTurnsAway`, which failed before the fix. The client that leaves just after the head was only tried on a cluster.
