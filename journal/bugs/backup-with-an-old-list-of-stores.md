# A backup with an old cluster.json called sound tables damaged

Names: try15-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

The store had grown from three nodes to five, and the machine that took backups still listed three. With one of them down, 9 of 40 sound tables were left out as damaged, with the advice to drop them.

## Cause

The command searched the store nodes of its own file, and never compared those with the lists in the map.

## Fix

A backup calls a table damaged only if the map records no other list than its own, at its start and at that moment. Otherwise it fails, names the cure, and leaves no backup.

## Cost

While a change of the stores lasts, a damaged table fails the whole backup.

## Test

`StoreRemovalTest.backupThatKnowsTooFewStoresCallsNoTableDamaged`, which fails without the fix.
