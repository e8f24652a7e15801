# One lost disk during the removal of a store node lost saved writes

Names: ops4-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

`cluster remove store-4` restarted store-1. Uploads that were saved meanwhile lay on store-2 and store-4 alone, and store-2 then lost its disk. Three of 18 got `table_damaged`, though store-4 still ran and had them.

## Cause

A restarted store node followed only the peers of its new list. Writers that had not yet restarted still counted the leaving node in their majorities. So that node was treated as a lost disk from the first restart on.

## Fix

The command records the leaving node's addresses in the map before it changes cluster.json. Store nodes follow such a node like any peer, and wait for it after a start, until no recorded list has it (`Leavers`). The command stops it only then.

A leaving node that dies can't start again, since cluster.json lacks it. So after 10 s of silence the others went on without it. That [could still lose writes](lost-disk-beside-a-silent-leaver.md), and now takes the operator's word.

Two other ways were weighed. Restarting the writers first fails where a writer is also a store node. Having the leaving node refuse puts stalls half of all puts during each restart, and leaves out those saved just before.

## Cost

If the leaving node dies during the change, the operator must give it up.

## Test

`StoreRemovalTest.lostDiskCostsNoWriteThatTheLeavingNodeSaved` fails without the fix. `leavingNodeMayDie` holds that the wait ends.
