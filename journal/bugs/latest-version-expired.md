# An export of the latest version got 410

Names: core4-lead-export
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed it and fixed it.

## How it showed

An export that named no version got 410 `version_expired`, which clients don't retry, when an edit and a purge landed just after it began.

## Cause

It looks up the latest version, and then pins it. A purge in between ends that version. The first page of rows or of held edits, and the marks of edits, have the same two steps.

## Fix

Such a read gets 503 if it named no version, and its retry reads the new one. A loop in the node would have charged the request's memory twice. Later pages name their version, and still get 410.

## Cost

None.

## Test

`ListingsAcrossPurgesTest.exportOfTheLatestIsNotToldThatItHasExpired`, which got 410 before the fix.
