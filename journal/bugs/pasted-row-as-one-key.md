# A row that was pasted into Add row became one key

Names: browser-4
State: fixed

## Who found it

A model that used the page in Chromium, as a person would. Another model fixed it.

## How it showed

Three cells with tabs between them were saved as a key with tabs in it.

## Cause

Each field took whatever was pasted.

## Fix

A pasted line with tabs fills the fields from there on, read as a spreadsheet quotes it. Several rows, or too many cells, are refused with a message.

## Cost

A single value with a tab must be pasted in quotes, as a spreadsheet copies it, or into the saved cell.

## Test

In `typing.js`, "spreads a pasted row", which fails without the fix.
