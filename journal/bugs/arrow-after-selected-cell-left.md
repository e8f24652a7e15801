# After the selected column had left, typing went to another row or column

Names: try20-1
State: fixed

## Who found it

An independent tester, which is a model, using the page. Models fixed it. The tester's scripts were lost, so the tests below stand in for a rerun of its case.

## How it showed

A file renamed or removed the column of the selected cell. The next arrow key and value changed a cell that the user hadn't meant.

## Cause

With no cell selected, any arrow chose the cell at the old position, without moving. That was a row too high, and another column's if the selected one was gone.

## Fix

The grid remembers the cell below the selected one by key and column name. ArrowDown goes there if it still exists and no other move was tried. Every other arrow chooses nothing and says so.

## Cost

Choosing a cell again takes a click, or Esc and Tab.

## Test

In `typing.js`, "chooses no cell for an arrow once the selected column was" and "chooses the cell that was meant or none".
