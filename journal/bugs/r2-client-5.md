# The page's Undo forgot, without a word, that a file had agreed with the row's edits

Names: r2-client-5
State: open

## Who found it

An independent tester, which is a model. Another model narrowed it.

## How it showed

After a slip and its Undo, an edit that would have settled clashed with the next file. A file between the slip and the Undo also lost its clash with the earlier edits.

## Cause

Undo saves the earlier edits anew, and a new edit has met no file. The page didn't know of agreements.

## Fix

`POST T/edits/lookup` now tells of them, and the page asks in both cases, as the manual says. The Undo itself still isn't exact, so this stays open with page-undo-not-exact.

## Cost

One more question.

## Test

In `held.js`, the tests that ask before an undo "forgets that a file has agreed" and "puts an earlier edit over a file". The test of page-undo-not-exact is marked `todo`.
