# The removal of a running serving node hung while another was down

Names: ops5-1
State: fixed

## Who found it

An independent tester, which is a model, on a cluster. Another model fixed it.

## How it showed

With one of three serving nodes down, `cluster remove` of another waited for tables that nobody was loading. It held the lock that `almanac up` needs.

## Cause

A live copy goes only once all that stay have caught up, and the balancer gives a lost node up only beside three others. The command ignored nodes that were down when it began.

## Fix

`drain` refuses before it changes anything if a table of the node would wait for such a node, and names it. Taking the live copy away instead would leave one.

## Cost

The operator removes or starts the lost node first.

## Test

`LostNodesTest.runningCopyThatMustWaitForALostOneIsNotRemovedFirst`, which hung without the fix.
