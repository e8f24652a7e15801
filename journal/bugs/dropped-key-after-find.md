# A key after Enter in Find was dropped, and the value went to another column

Names: try6-3
State: fixed

## Who found it

An independent tester, which is a model. A model reproduced and fixed it.

## How it showed

In a large table, Find, Enter and End before the row had come. The value that followed was saved in the column of the last edit.

## Cause

Only text, arrows and Tab counted as missed. After any other key the old column's cell took the focus.

## Fix

Every key but a lone modifier counts, so typing does nothing until the user chooses a cell.

## Cost

A second Enter before the rows have come also means choosing the cell.

## Test

In `typing.js`, "saves no value after End was pressed" and the same for five other keys, which failed before.
