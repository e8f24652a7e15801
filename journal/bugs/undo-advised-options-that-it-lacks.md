# A refused undo advised options that it doesn't take

Names: page-7
State: fixed

## Who found it

A model that used the page of 0.2.0 in Chromium, as a person would. Another model fixed it.

## How it showed

After an upload with other columns and an edit of a new one, Undo said to pass `rename=` or `on_clash=`.

## Cause

An undo shares that refusal with uploads.

## Fix

The page names the edit, and offers to restore the version before the upload, or says how to keep the other edits.
The API's own message still had that advice, as a later tester, also a model, found. It now says to empty the cell or clear the row (`FeedsTest.undoThatWouldRemoveAnEditedColumnGivesAdviceThatWorks`).

## Cost

The page knows this refusal by its words. The API's message is as it was.

## Test

In `refusals.js`, "offers a restore if an undo would remove an edited column". It failed with the fix taken out.
