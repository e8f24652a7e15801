# A restarted node that doesn't serve refused lookups while the pointer service was down

Names: r2-vserve-1
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A committer restarted while the whole pointer service was down. It answered 503 beside a current copy, where 0.3.0-preview forwarded.

## Cause

The fix of [forwarded-lookups-went-back](forwarded-lookups-went-back.md) lets no node forward that can't tell how far its earlier answers went. Only serving nodes kept a note of that.

## Fix

Every node keeps that note in `/dev/shm`, under a run that the store can confirm as its last. After a reboot there is no note, which stays a part of [restart-in-an-outage](restart-in-an-outage.md).

Asking all serving nodes how far they had come was rejected. It fails if one is down, as is usual where they are pointer nodes too.

The work showed a wrong answer in the simulation, which serving nodes had already. A node moved to another machine, got no map there, and forwarded by another's barrier. That ended no run, so back on the first machine its old note counted, and it went back.
A run now names its machine, and whoever passes a barrier for a node first ends its run on any other. A reboot needs no such end, since it leaves no note.

## Cost

Every node takes 1 MiB of `/dev/shm`, and after a reboot makes one swap and one put.
While the store is down, a node that starts on another machine can't end its run, and answers 503. So does a container that has neither its note nor an `/etc/machine-id`. Two machines with the same id and host name pass for one.

## Test

`FloorsTest.processThatDoesNotServeForwardsByItsNoteWhileThePointerServiceIsDown` and `noteDoesNotCountOnceTheNodeHasForwardedOnAnotherMachine`, which failed without the fix.
