# Keys that were typed ahead of the page went astray

Names: try1-2, try1-3, try1-4, conn2-2 (the deletion; its cell's edit is in undo-removes-a-dropped-row.md)
State: fixed

## Who found it

An independent tester, which is a model. A model reproduced and fixed it.

## How it showed

- Find, Enter and `payments` stored `ayments`.
- A second new row that was typed while the first was being saved was lost.
- Delete, a value, Tab, Tab and Enter deleted the row.
- Space and a click elsewhere stored a space, and a cell pasted from a spreadsheet stored `ops\r\n`.
- Undoing a deletion said "Added" though a file had dropped the row meanwhile.

## Cause

The focus moved only when a reply came, in the middle of the typing. The one draft row was removed with all that was typed into it since. The question took Tab and Enter straight after text. Any loss of focus saved a cell. Undo did not look at its result.

## Fix

Enter in Find takes the focus at once. If the rows have yet to come, keys go nowhere, with a message, and so do those that follow until the user chooses a cell. Keeping them for later was dropped, since they would go to a row that nobody has seen.
Enter in a new row opens the next at once, and a row that is being saved is read-only. After text, a question takes no key until a pause of 0.8 s. A click away discards spaces alone, if Space opened the cell. A single pasted line loses its final break. Undo looks the row up.

## Cost

After the last new row, Esc or Cancel closes the empty one. A value that is typed ahead of its row must be typed again. To end a one-line cell with a break, press Shift+Enter.

## Test

Seven tests in `typing.js`, from "adds rows that are typed one after another" to "says that a row stays away", which all failed before. The keyboard test in `everyday.js` now leaves the next new row with Esc.
