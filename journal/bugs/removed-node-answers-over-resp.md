# A removed node went on answering over RESP

Names: r3-ops-1
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A removed serving node that was left running gave current rows over RESP, also to an admin token that had been rotated since.

## Cause

Only the HTTP port asked whether the node refuses to work.

## Fix

RESP asks before each run of commands, and reads then get `UNAVAILABLE`. That holds for every refusal, such as that of a map from another history.

## Cost

None.

## Test

`ServingChangesTest.removedNodeThatRunsOnAnswersNoRowsOverResp`.
