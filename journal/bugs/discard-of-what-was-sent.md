# "Discard" didn't stop a setting or a new row from being saved

Names: try20-4
State: fixed

## Who found it

An independent tester, which is a model, using the page. Models fixed it. The tester's scripts were lost, so the tests below stand in for a rerun of its case.

## How it showed

The user left while a setting or a new row was being saved, and answered "Discard what you typed?" with Discard. It was saved all the same.

## Cause

The question didn't tell typed text from sent text, which can't be taken back. Nor did a new row's Cancel and Esc.

## Fix

While a save is under way, the page asks "Leave while it is being saved?" and says that leaving takes nothing back. A new row that is being saved takes neither Cancel nor Esc.

## Cost

None.

## Test

In `slips.js`, "offers no Discard for a setting" and "offers neither Discard nor Cancel for a new row".
