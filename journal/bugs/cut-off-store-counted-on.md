# A store node that was cut off stood in for others

Names: cut-off-store
State: fixed

## Who found it

A model, by reading. Another model showed it on a cluster, and fixed it.

## How it showed

One of three store nodes lost its store links, but still answered for the status. It held 1 object of 21, reported no backlog, and all three were `safe_to_stop`.

## Cause

A backlog counts only what a peer has shown, and nothing of a peer that doesn't answer.

## Fix

A store node reports the peers that it can't follow (`cut_off_from`): those that are suspect, or have left a call for their arrivals unanswered for a second. A node is safe to stop only if the others follow each other. Each confirmed object is on two nodes, so they need not follow the one that stops, and a dead or cut-off node can still be taken out. For `safe_to_lose`, a node that is cut off from any ready one stands in for no other.

## Cost

A rolling restart waits for such a link, also with `--force`. While a link is cut both ways, even the zone of the cut-off node is called unsafe to lose.

## Test

`StandInsTest.storeThatIsCutOffFromItsPeersIsTheOnlyOneSafeToStop` and `StoreNodeFaultTest.nodeNamesThePeersThatItCannotFollow`, which failed before the fix.
