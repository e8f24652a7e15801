# The page changed line breaks and a key's spelling, and deleted a row for a typed value

Names: web-7, web-9, web-11
State: fixed

## Who found it

An independent tester, which is a model, using the page in Chromium. A model fixed it.

## How it showed

Adding `!` to a cell with CRLF stored LF, and line breaks pasted into a new row became spaces. "Keep" turned the key `McBob` into `mcbob`. Backspace, a value and Enter deleted the row.

## Cause

A text area shows every break as LF, and an input drops them. "Keep" put the row under the listing's folded key. Backspace asked to delete the row, with the Delete button focused.

## Fix

`text-box.js` tracks the kind of each break through every input and paste, for the cell's editor and for a new row. "Keep" sends the row's own key cells.
Backspace empties the cell, as in a spreadsheet. The question of the Delete key, like every question that may open under typing, focuses no button. Focusing Cancel was dropped, since a space in the value would press it and send the rest to the cell.

## Cost

Deleting a row by keyboard takes Delete, Tab, Tab and Enter. A new row's key loses one line break at its end, which a cell copied from a spreadsheet brings along.

## Test

In `typing.js`, "keeps each line break", "takes line breaks in a new row" and "takes Backspace for emptying the cell"; in `held.js`, "keeps the spelling of the key". All fail on the earlier build.
