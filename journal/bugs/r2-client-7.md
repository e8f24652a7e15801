# Undo after "Add it back" left the row that a colleague had deleted

Names: r2-client-7
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

Only the cell went back. The row stayed, held by a put.

## Cause

The put was remembered as a patch of one cell.

## Fix

The page notes what had taken the row out. Undo deletes it again, with the deletion's deadline, or clears it if a file had dropped it.

## Cost

None.

## Test

In `held.js`, the tests "once adding it back is undone". Both failed with the fix taken out.
