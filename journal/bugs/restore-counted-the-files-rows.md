# History gave a restore the wrong number of rows

Names: page-5
State: fixed

## Who found it

A model that used the page of 0.2.0 in Chromium, as a person would. Another model fixed it.

## How it showed

Restoring a version of 11 rows was listed as "restore, 12 rows".

## Cause

A commit's `rows` are those of its file, without the edits on it.

## Fix

The page counts the rows of such a version up to 10,000. Beyond that, and for an upload, it says that the number is the file's.

## Cost

One read for each restore on a page of the history.

## Test

In `history.js`, "counts the rows that a restore and an undo brought back".
