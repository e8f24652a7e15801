# A cluster that never had more than one voter can be degraded after the upgrade

Names: r1-vcore-2, sole-voter-degraded-after-the-upgrade
State: fixed

## Who found it

An independent tester of the fix for removals, which is a model.

## How it showed

A cluster of two pointer nodes with `pointer_voters=1` had once removed a serving node. After the upgrade its verdict was `degraded` for good.

## Cause

An earlier release's record doesn't say whether the map ever had three replicas, and its retired ids have no roles. So any removal counts as one of a voter.

## Fix

One voter is no reason for `degraded` under `pointer_voters=1`, which asks for just that. And a retired id that is named after another role, such as `serve-9`, no longer counts as a voter's or a store node's.

## Cost

A cluster that had three voters and is then set to one is `ok`, as a new cluster with that setting is.

## Test

`RemovalsTest.removalOfAServingNodeByAnEarlierReleaseSaysNothingOfTheVoters`, which was the expected failure, and `soleVoterThatIsAskedForIsWellWhateverAnEarlierReleaseRemoved`.
