# The page's Undo can't always leave a row's edits as they were

Names: page-undo-not-exact
State: open

## Who found it

An independent tester, which is a model. It is the remainder of page-shows-other-than-stored.

## How it showed

Undo brings the old value back. But it ends the clash of the row's other edits, and forgets what else files had shown of them (r2-client-5). If the row was edited since, holds a put, or no builder answered, it may save the old value as a new edit, or lose the row's deadline. The page says what would differ, and writes nothing unless its user agrees.

## Cause

The API can end all of a row's edits, but not one cell's, and no write brings back an edit together with its clash.

## Fix

None was built. Clearing the row and saving its other edits again is exact wherever the API allows it. The rest needs a new kind of edit in the engine, which takes one back with the notes of its places.

## Test

In `held.js`, "keeps the clash of the row's other edit when it undoes its own" is marked `todo`.
