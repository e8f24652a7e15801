# A process answered from its folder after the cluster had refused its token

Names: none
State: fixed

## Who found it

A model that had not written local tables, with `experiments/try-local/revoked.py`. No release had it.

## How it showed

A token was revoked between two runs. The second run's first lookups got the folder's rows, as `stale`, and `almanac enrich --local-dir` enriched a short input and exited with 0.
That is within the contract's 5 s, but the node had said no before `openLookups` returned.

## Cause

`openLookups` waited for a node's word only if the placement had named some nodes, which a refusal doesn't. The refusal then lay unread until the next tick, up to 100 ms later.

## Fix

`openLookups` waits for one tick whenever the folder had tables.

## Test

`LocalTablesTest.tokenThatWasRevokedBetweenTwoProcessesEmptiesTheFolder` now demands that the tables are gone when `openLookups` returns. It used to await that.
