# A question opened under the typing, and the next keys answered it

Names: conn1-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A user filled a row with Tab while a colleague saved its first cell. Tab and Enter pressed "Save mine", or a space pressed "Keep theirs" and the rest of the value went into a cell.

## Cause

The dialog took the focus and all keys at once.

## Fix

A question that a reply brings up waits for a pause of 0.8 s in the typing, and takes no key for as long again. After that, any typed character takes the focus off its buttons, so that the Enter or space of a value presses none.

## Cost

Such a question comes up to 0.8 s later. Text that is typed at an open question goes nowhere.

## Test

The browser test "takes no keys that were meant for cells as the answer to a question", which failed before the fix.
