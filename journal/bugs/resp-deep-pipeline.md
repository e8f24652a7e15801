# A deep pipeline deadlocked a client that writes before it reads

Names: reads-7
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

redis-py hung on a pipeline of 300,000 keys, until the node reset the connection.

## Cause

The node stopped reading once its replies were unread, and the client was blocked in its write.

## Fix

After a second in which the client has read nothing, the connection reads on, charged to its tenant. Past an eighth of the node's budget, or the tenant's share, it drops the rest, and the client gets the replies so far and then an error.
Reading on at once was dropped: a client that reads and writes at the same time would lose its back-pressure.

## Cost

Such a pipeline pauses for a second.

## Tests

Two in `RespPipelinesTest`, for a pipeline below the limit and one above. Both failed before the fix.
