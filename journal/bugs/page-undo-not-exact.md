# The page can't undo every edit

Names: page-undo-not-exact
State: open

## Who found it

An independent tester, which is a model. It is the remainder of page-shows-other-than-stored.

## How it showed

The page says "This can't be undone" if a file has clashed or agreed with the row's earlier edits, or if the row was edited since, holds a put that lacks the cell, or no builder answered.
It offers a new edit with the old value, and says how that differs: later files won't change the cell, the row's deadline is gone, or the edit counts as newer than the last file.

## Cause

The API can end all of a row's edits, but not one cell's, and no write brings back an edit together with its clash.

## Fix

The wrong answers are gone: the page no longer ends the clash or the agreement of another cell's edit ([r2-client-5](r2-client-5.md)), and calls no new edit an undo. The refusal stays.
An exact undo needs a new kind of edit in the engine, which takes one back with the notes of its places. It was not built.

## Test

In `held.js`, "holds no cell that was only slipped on, beside a clash" is marked `todo`.
