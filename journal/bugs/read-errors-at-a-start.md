# Read errors at a store node's start were a loss at once, and until its next start

Names: what core2-3 left open
State: fixed

## Who found it

The model that fixed [core2-3](passing-read-error-called-a-loss.md) noted it. Another model showed it on a cluster, and fixed it.

## How it showed

The only store node started while one sector gave EIO, which ended some seconds later. The sector held a large file's header in one run, and records of a log in the other. Exports got `table_damaged`, during the errors and 20 s after them. That error advises a drop or an overwrite, which gives the sound files up.

## Cause

A start tried each read three times in a row, and never again. A large file then counted as corrupt, and a log's hidden records as absent.

The node itself deletes neither. But by the code, the cleaner could: a hidden segment with packs left over is joined anew under its name, and supersedes the hidden one at the next start. A file without a header was also listed as empty.

## Fix

Each read of such a file tries its header again, and errors count as for any object: as damage only after 60 rounds. It is listed with the length that its size implies.

A log's unread sectors are tried each round, and their records enter the catalog when the disk gives them. For 60 rounds the node vouches for no absence and no listing (`HiddenRecords`). Later it looks once in 60 rounds.

Holding up the whole start for those rounds was dropped: one bad sector would keep every store node unready for a minute after a cold start.

## Cost

For a minute after a start with a bad sector in a log, that node's "not found" and listings count for nothing, though it is ready. Errors that last longer and then pass are [still taken for damage meanwhile](drop-during-read-errors.md).

## Test

`ReadErrorsTest.headerThatCouldNotBeReadAtTheStartProvesNoLoss` and `objectWithoutAHeaderIsListedWithItsLength` fail without the fix. `LogFailureTest.recordsThatReadErrorsHidAtTheStartAreInDoubtUntilTheyAreFound` and `sectorThatStaysBadEndsTheDoubtAndIsStillTried` cover the new class. On the cluster both runs now give 503 during the errors, and the export after them.
