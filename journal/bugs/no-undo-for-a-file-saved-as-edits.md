# History had no Undo for a file that was saved as edits

Names: page-4
State: fixed

## Who found it

A model that used the page of 0.2.0 in Chromium, as a person would. Another model fixed it.

## How it showed

It was listed as a plain edit. The nearest Undo was the earlier file's, and took the table from 13 rows to 3. Undoing a first upload emptied the table without saying so.

## Cause

Its commit named no upload.

## Fix

The commit names the upload and its counts, in fields that the format had already. The question before an undo says which file comes back, or that the table is emptied.

## Cost

Commits that 0.2.0 made still name no upload.

## Test

In `history.js`, "shows an export that was saved as edits as an upload" and "says that undoing a first upload empties the table".
