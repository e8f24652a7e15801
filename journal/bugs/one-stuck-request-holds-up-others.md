# A stuck patch, a dead table or a stranger's key held up other work

Names: the suspected hangs of a patch without a copy, of `maxPendingKeys`, and of S3 listings
State: fixed

## Who found it

Independent testers, which are models, by reading. A model confirmed each in a test and fixed it. None was shown on a running cluster.

## How it showed

- With every copy of a large table lost, a patch held up its table's puts for 3 s, and failed those of its batch.
- Lookups of a table whose copies were dead took all of the Java client's room for pending keys, for a quarter of their deadline.
- A key with a control character, put under the cluster's prefix by another program, failed every listing that met it.

## Cause

- A batch reads the rows of all its edits first, and that read waited for a builder to index the table.
- Only lookups that some copy had turned down were held to their share.
- XML can't carry such a key, and listings didn't ask for encoded keys.

## Fix

- An edit that reads rows waits outside its table's queue while no copy is alive, or while a builder has yet to open the rows.
- A lookup that finds no link to its copies is held to that share too, while links to other nodes are open.
- Listings ask for encoded keys.

## Cost

If a copy is alive but has yet to load the table, the first batch at each committer still waits up to 3 s, and is then retried.

## Test

`CutLinksTest.patchesThatWaitForTheRowsOfLostCopiesHoldUpNoPut`, `EnrichmentTest.tableWhoseCopyIsDeadLeavesRoomForOthers` and `S3FailureTest.aStrangersKeyThatXmlCannotCarryFailsNoListing`, which failed before the fix.
