# A file that was older than a merge dropped it

Names: audit-1
State: open for a file that is older than `merge_hours`, unless the sync loads it or it is an export that the table recognises

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A job wrote its export, a correction was merged 4 s later, and the next pass of sync loaded the export. The merged value and the merged row were gone. Nothing had failed, and no count said so.

## Cause

A replace kept only the merges after its base, and its base is the moment at which it is sent.

## Fix

[Merges stand](../standing-merges.md) for the table's `merge_hours`. A later model [used the ages that the product knows](../known-files.md): those of the sync's files, and of the table's own exports.

## What stays open

Any other file that is older than `merge_hours` still overwrites newer merges, and its reply counts and lists those rows. Its request is the same as that of a new file, which must have the last word.
So no fix is possible unless the request states the file's age, which would be a new option.

## Cost

A replace of a table with many merges takes about a tenth longer, and a third if its file contradicts them all.

## Test

`StandingMergesTest.olderFileKeepsMergedRowsAndRemovalsAndListsThem`, and the simulation's model. `SyncTest.fileKeepsTheMergesThatFollowedItsWritingAfterTheirHours` and
`OldFilesTest.exportKeepsTheMergesThatFollowedItAfterTheirHours` have the known ages. `OldFilesTest.fileOnADiskKeepsTheMergesThatFollowedItAfterTheirHours` is expected to fail.

## After its testing

A tester, which is a model, showed that a prefix was first taken to be as old as its oldest part. One part that was never rewritten then made every later merge stand for good (try-stores-3). It is now as old as its newest part, so an old part can again overwrite a merge of its own keys. `SyncTest.prefixIsAsOldAsItsNewestPart` fails if the oldest part counts.
It also showed that [a change of `merge_hours`, or a purge, ended an export's protection](try-stores-4.md), and that [a node of 0.4.0 refused the age](try-stores-1.md).
