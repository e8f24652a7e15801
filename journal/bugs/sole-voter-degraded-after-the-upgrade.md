# A cluster that never had more than one voter can be degraded after the upgrade

Names: r1-vcore-2, sole-voter-degraded-after-the-upgrade
State: open. No fix has been tried

## Who found it

An independent tester of the fix for removals, which is a model.

## How it showed

A cluster of two pointer nodes with `pointer_voters=1` had once removed a serving node. After the upgrade its verdict was `degraded` for good.

## Cause

An earlier release's record doesn't say whether the map ever had three replicas, and its retired ids have no roles. So any removal counts as one of a voter.

## Fix

None yet. Leaving the reason out under `pointer_voters=1` would call a cluster `ok` that did have three.

## Test

`RemovalsTest.removalOfAServingNodeByAnEarlierReleaseSaysNothingOfTheVoters`, expected to fail.
