# Plain removals left one voter or one replica, or gave up the only replicas

Names: members-1, members-2, members-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Removing a replaced pointer node left one voter, with the verdict `ok`. Store nodes that had joined and never run let removals shrink the list to one. Removing a store node that was down gave up its disk while an emptied node waited for it. Each time one lost disk then lost saved writes.

## Cause

The floor of three was checked only when a removal was asked for. It counted members by their state, and skipped a node that had been replaced. The plans had no floor, and two pointer nodes meant one voter. The command line took a closed port for the operator's word that a disk was lost.

## Fix

A request counts the other nodes that hold the data or are running, whatever the leaver's state. A successor may still die afterwards, so the plans have the floor too: a sound node keeps its vote or its objects until enough others have them. Only `--lost` gives up a disk.

The members' record notes the roles whose data has been on three nodes. Two such pointer nodes both vote, which also heals a cluster that this bug left with one voter and a spare. With one voter or store node left, the verdict is `degraded`. Two nodes don't set that note, since moving a single node passes through two.

## Cost

A replaced node of three can be removed only after another is added, or with `--force`. The removal of a dead store node may wait for it, or for `--lost`. The record has one more field.

## Test

`RemovalsTest` has the cases, and seeded stories of additions and removals with nodes that never start or die. `StoreRemovalTest.plainRemovalOfADeadNodeGivesUpNoReplica` runs the command.
