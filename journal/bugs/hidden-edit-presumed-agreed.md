# An edit of a removed column could be taken for one that a file had agreed with

Names: hidden-edit-presumed-agreed
State: fixed

## Who found it

Fresh seeds, which two models played: 7003113 of `promisesHoldWhileColumnsChange`, and 70000073474 of `FeedHistoriesTest`. One of them fixed it.

## How it showed

A put left a cell empty in a row that the file lacked, and a replace followed. The column was removed, a merge brought the row, and the removal was undone.
The next file with a value in that cell then ended the edit, where it should have clashed with it. A file with an empty cell settled the edit too early.

## Cause

An edit that has the file's value and no note is presumed to have agreed since the first replace after it. No merge meets the edits of a removed column, so nothing noted that the file's empty cell was only the merge's padding.

## Fix

The rule writes a note for such an edit whenever what is presumed of it would change. That also keeps an agreement whose row a merge takes out.
The note is one that 0.4.0-preview reads and writes for other edits, and one node writes each key's notes, so it needs no level. A merge that a node of the preview meets still leaves none.

## Test

`RemovedColumnsTest.mergeThatBringsARowWhileItIsRemovedAgreesWithNoEditOfIt`, and both seeds. All fail without the fix.
