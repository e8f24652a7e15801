# A serving node that restarted in an outage answered only 503

Names: restart-in-an-outage
State: open

## Who found it

A model, with a script of double failures.

## How it showed

With all pointer nodes down, a serving node that restarted refused every lookup until they were back, though other copies still answered.

## Cause

Without a map it could check no token, and knew of no table.

## Fix

It [asks the nodes that lived on, and forwards](../slow-nodes.md#a-node-that-starts-without-a-map). A process that restarts also [answers from its own disk, by its proof](../restart-in-outage.md).

The bug stays open where every copy's machine reboots, or where both services are down. A second model checked the argument. A rebooted node can't tell its disk from an older one, nor learn what it has answered since, so any answer could go backward. The copies' last edits may also be nowhere but in the store.

For the same reason, a node without a map [no longer forwards](forwarded-lookups-went-back.md#a-node-that-starts-without-a-barrier) while no node reaches the pointer service.
A tester, which is a model, showed that on real processes. Such a node also opened its RESP port, and waited for a barrier of its own before each refusal. It now does neither. A node that doesn't serve [forwards again after a restart](restarted-node-stopped-forwarding.md), though not after a reboot.

## Cost

None outside such an outage.

## Test

`StrandedNodesTest`. Its `everyCopyRebootsInAnOutageAndStillAnswers` and `forwardsToTheCopiesThatLivedOnWithTheirLabel` are expected to fail.
