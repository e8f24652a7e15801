# A save landed on another row when the list shifted

Names: web-2
State: fixed

## Who found it

An independent tester, which is a model, using the page in Chromium. A model fixed it.

## How it showed

Correcting the cell by which a row had been found took it out of the list, and the next value that was typed overwrote the row after it. A colleague's deletion, or a shift within a double click, did the same.

## Cause

The grid fell back to the same position when the selected key had gone. It also kept the column by position, and a row that had been added took the focus when it arrived, even from an open editor.

## Fix

The selection follows its key and its column's name. If either goes, the grid itself takes the focus, swallows typing and says why. A row that the user edits stays in the list until they look for something else.
The second click of a double click selects nothing new, and an added row takes the focus only if the user has not moved on.

## Cost

None that is known.

## Test

Five tests in `typing.js`, from "keeps a row in sight" to "leaves the typing where it is". All fail on the earlier build.
