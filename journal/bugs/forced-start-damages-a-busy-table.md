# A forced start from an old disk lost all of a busy table's edits

Names: oper4-6
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

After a forced start from a pointer disk that was two minutes old, a table got `table_damaged`, and 6,000 edits from before that disk's copy were out of reach.

## Cause

The cleaner deletes a run soon after a compaction has replaced it, since a remnant stands in for it. That rests on no run coming back into a table. An older map brings it back.

## Fix

A builder [visits every table](../forced-start.md), and rebuilds each run that has a remnant.

## Cost

A commit for each table, and one for each such run. A run of outcomes that is gone is given up, so retries from before the start may apply twice.

## Test

`OlderMapTest.editsOutlastTheLossOfTheMergesThatReplacedTheirRuns` and `tableIsNeitherCalledDamagedNorSweptWhileItWaitsForItsVisit` failed without the visit. The second also failed with a cleaner that didn't wait.
