# The page said "Kept", but the clash of a put stayed and the same file deleted the row

Names: conn6-1
State: fixed

## Who found it

An independent tester, which is a model, using the page in Chromium. A model fixed it.

## How it showed

A row was put, and a later file added a column and dropped the row. After Keep, the same file with `on_clash=file` deleted it.

## Cause

The listing didn't say whether a row's presence is held, so the page took an edit for a put if it held all columns. A put doesn't hold columns that came later, so Keep sent a patch, which left the clash over the presence. The same guess turned a patch of all cells into a put.

## Fix

`GET T/edits` and `POST T/edits/lookup` give `put`, and Keep and Undo go by it.

## Cost

Only a put holds a row's presence, and it holds all cells. So a put that is kept against a file without its row then holds the added columns too.

## Test

In `held.js`, "keeps a PUT as such" and "keeps a PATCH as such".
