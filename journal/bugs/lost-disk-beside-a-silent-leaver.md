# One lost disk lost saved writes while a leaving store node was silent

Names: what ops4-1 left open
State: fixed

## Who found it

The model that fixed [ops4-1](lost-disk-beside-a-leaving-store.md) noted it. Another model showed it on a cluster, and fixed it.

## How it showed

`cluster remove store-4` restarted store-1, and uploads were saved meanwhile. Then store-4 was frozen, and store-2 lost its disk. The command succeeded and stopped store-4, and an export got `table_damaged`. A pause and one lost disk are within the promise that a removal loses nothing, even if others fail meanwhile.

## Cause

After 10 s of silence the others went on without the leaving node. They then vouched that objects were missing, and the old list was struck.

## Fix

Silence gives no node up. The others wait for a leaving node as for any peer. After 20 s of its silence the command ends with an error. The same command finishes the removal once the node answers, and `--lost` is the operator's word that it won't. So is `cluster restart --changed --force` if the node is down: the checker's `SHRINK_STORES` kills the leaving node and finishes that way, and failed on the first form of this fix.

Waiting only on a node with an empty folder was dropped: it would leave out old disks and damaged logs, which no node can tell from sound ones.

## Cost

If the leaving node dies or hangs during the change, each store node that restarts stays unready until the operator acts. To remove a store node that takes connections and answers nothing takes `--lost`. One that refuses connections when the command starts counts as lost, as before.

## Test

`StoreRemovalTest.lostDiskCostsNoWriteThatAFrozenLeavingNodeSaved` got `table_damaged` without the fix. `onlyForceFinishesAnInterruptedRemovalWhoseNodeIsDown` has the checker's case.

Two tests required the giving up that is the bug, and were changed. `StoreRemovalTest.leavingNodeMayDie` now requires the error, and then that `--lost` ends the removal with every table whole. `ChangingListTest.leaverThatAnswersProbesAndNothingElseIsReportedAndCanBeGivenUp` requires that such a node is reported, and that the wait ends with its record.
