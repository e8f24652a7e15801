# A quick Ctrl+Z took back the edit before, in another row

Names: conn1-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Over a round trip of 150 ms, Ctrl+Z just after Enter undid the previous edit and left the typo.

## Cause

The previous toast kept its Undo until the new save had ended.

## Fix

Each edit takes the Undo away as it begins, and only the last one to begin gets one. A Ctrl+Z during a save does nothing.

## Cost

None.

## Test

The browser test "undoes no earlier edit while a later one is being saved", which failed before the fix.
