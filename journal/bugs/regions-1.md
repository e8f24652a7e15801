# After one lookup with a version, a distant copy stopped answering, and a cut then gave 503

Names: regions-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A serving node 80 ms away held a busy table. Once a client there had read its own write, the node forwarded every plain lookup of that table. In a cut they all failed, although it had a copy.

## Cause

The copy trailed by more than the 250 ms that a version waited for it, so the lookup went to another zone. A node never answers below a version that it has given, and each forwarded answer raised that again before the copy got there.

## Fix

A copy that is following is preferred to those of other zones, and a version waits 1 s for it. In a [remote zone](../remote-zones.md) it never leaves while there is a copy.

## Cost

If a node loses the feed, its lookups with a version take 1 s for up to 3 s, where they took 250 ms. Clusters without zones are as before.

## Test

`RemoteZonesTest.lookupWithAVersionWaitsForTheCopyInItsZone` and `noLookupLeavesItsSideEvenWithAVersion`.
