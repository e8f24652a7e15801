# The client didn't note the version that a conflict showed

Names: a lead of conn4
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed it and fixed it.

## How it showed

Against a stand-in node, a lookup after a `conflict` at version 12 carried no `min_version`. A copy that lagged could so answer with rows older than those that the refusal says to read again. It was not shown on a cluster.

## Cause

`Transport.send` noted versions only in successes.

## Fix

It also notes a refusal's `version`.

## Cost

Such a lookup waits for its copy to reach that version.

## Test

`RequestsTest.readsCarryTheVersionThatAConflictShowed`, which failed before the fix.
