# A file that was saved as edits reversed a later edit that had settled

Names: try24-2
State: fixed

## Who found it

A tester of the fix of core5-1. The tester and the fixer are models.

## How it showed

After an export, a row was deleted, and two files agreed, so the deletion settled. The export then brought the row back with 200. Before the settling it got 409.

## Cause

The conflict was found in the table's entry for the key, and an upload drops an entry that has settled.

## Fix

An edit settles only after an earlier upload agreed with it. So `LaterEdits` also reads the entries just before each upload since the base but the first. If one of those can't be read any more, the file gets 409.

Refusing every export that is two uploads old would have been simpler, but the docs accept those.

## Cost

Such a file takes one more read of its keys' edits for each of those uploads, while the table's other writes wait. An edit that such an upload has ended in another way conflicts too.

## Test

`HandEditsTest.laterEditsThatHaveSettledAreStillConflicts`, which fails without those reads.
