# Purged values stayed in the pointer nodes' Raft log

Names: test3-oper-5
State: fixed from level 7

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

After a purge or a tenant's deletion, the values of a `one_of` rule and the first line of an aborted upload's part stayed in `pointer/run-*`, while no erasure was pending. They were still there after 27 minutes.

## Cause

Both are in records of the map. The log was cut only by its size, which a quiet cluster doesn't reach, and a spare that had once voted kept its last log for good.

## Fix

An erasure's last step (`PointerLogs`) deletes the records of ended uploads' parts, and has every pointer node forget all up to that revision. The erasure is pending until each has said so.

- A voter closes its open segment, waits until the running members have passed it, takes a snapshot and purges. Ratis has no call that closes a segment, so `OpenSegment` takes its steps by reflection. To start Ratis anew would have cost an election for each erasure.
- A spare replaces what its disk has by the leader's image, unless that is behind its own log.

The call is new, so it is made only from level 7.

## Cost

Each round of the cleaner that ends an erasure costs a snapshot on each pointer node. A member that was down then needs an image. A pointer node that is down now keeps erasures pending until it returns or is removed, even if it has no vote.

## Test

`PointerRecoveryTest.votersAndFormerVotersForgetOldValuesAndStillStartFromTheirDisks` and `ReturningStoreTest.erasureIsPendingUntilThePointerNodesHaveDroppedTheirLogs` fail without the fix. The tester's script passes.
