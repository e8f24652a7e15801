# A full store node that had restarted blocked `cluster add store`

Names: none
State: fixed

## Who found it

A model, on a cluster. Another model fixed it.

## How it showed

One of three store nodes restarted with no room for what it lacked. `cluster add store` said "store-3 is not ready", and advised a restart, which changes nothing.

## Cause

Such a node [stays unready](full-stores-stay-unready.md). A change began only if all nodes were ready, and so did each of its restarts.

## Fix

A node reports `ready_but_for_room` once it has compared itself with every peer and all its other roles are ready. That is enough to add a store node, and for a rolling restart to go on. Such a node stands in for `safe_but_for_repairs`, and not for `safe_to_stop`. The command still ends only when all are ready, or with an error once a full node has made no progress for a minute.

## Cost

Writes may wait during those restarts, as the command says. The status has a new field.

## Test

`FullStoreAdditionTest` fails without the fix. `StandInsTest.storeThatLacksOnlyRoomStandsInOnlyIfRepairsAreLeftAside` has the status.
