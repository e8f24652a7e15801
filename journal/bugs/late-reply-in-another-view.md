# A late reply acted in a view that the user had gone on to

Names: conn4-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A save was slow, and the user went on to another table, saved a typo and pressed Ctrl+Z. The first table's edit was cleared, and the typo stayed.
The search for its kind showed a second loss: Restore was clicked, its question came late, in another table, and the Enter that was meant for a cell restored the first.

## Cause

Work carries on after its view is left, and then offered its Undo, asked its question or changed the address as if it were still in sight.

## Fix

| A late reply that | Now |
|---|---|
| Offers Undo | Offers none once its tab is left. Its toast names the table, and leaves the present Undo alone |
| Opens the question of a restore or an upload's undo, or starts a dropped file | Does nothing once its view is left. Nothing was sent yet |
| Asks about a conflict or a stale preview | Still asks, or typed text would be lost, and names the table. No Enter answers these |
| Goes on to another address | Only does so from the view in which it began |

## Cost

An edit whose tab was left before it was saved has no Undo. History and Edits can still take it back.

## Test

Four in `typing.js`, from "undoes the edit in sight" on. Each failed before the fix.
