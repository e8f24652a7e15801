# The page's Undo forgot, without a word, that a file had agreed with the row's edits

Names: r2-client-5
State: fixed

## Who found it

An independent tester, which is a model. Other models fixed it.

## How it showed

After a slip and its Undo, an edit that would have settled clashed with the next file. A file between the slip and the Undo also lost its clash with the earlier edits.

## Cause

Undo saved the earlier edits anew, and a new edit has met no file. The page didn't know of agreements.

## Fix

`POST T/edits/lookup` tells of agreements. The page no longer saves another cell's edit anew if a file agrees or clashes with the row, so that edit keeps its state.
It says that the slip can't be undone, and offers a new edit of that one cell. Where the slip itself replaced or deleted an earlier edit, it says what a new edit won't have, and writes nothing unasked.
That such an Undo is refused is [page-undo-not-exact](page-undo-not-exact.md).

## Cost

One more question. The cell that was changed back is then held against later files, as the page says.

## Test

In `held.js`: "lets the row's other edit settle", "keeps the clash of the row's other edit", and the tests that ask before an undo. The first failed with the fix taken out.
