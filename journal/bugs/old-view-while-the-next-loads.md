# The page saved half a value, or a discarded one, in the table that the user had left

Names: conn5-1
State: fixed

## Who found it

A model, by reading. An independent tester, which is a model, showed it on a cluster. Another model fixed it.

## How it showed

While the next table loaded, the address and the breadcrumbs named it, and the last table's grid still took edits. If the next one arrived in the middle of a value, the first half was saved in the last table, and the rest ran shortcuts.
No slow load was needed for a second case: Back with a half-typed cell asks "Discard what you typed?", and after Discard the text was saved.

## Cause

The old view stayed until the new one was ready. Chromium blurs an editor that is removed, and a blur saves.

## Fix

The old view leaves at once, and an editor whose view has ended saves nothing. Making the view inert was rejected: it would still invite typing, whose end would go to the next view.
If keys are pressed while a view loads, it is shown only after a pause in them, or `/anna` and Enter could add the row `na`.

A question stays open when the address changes. Those for Clear, Clear all, Purge, Drop, New table and New token now name their tenant and table, as the others did.

Turning a page within a view was sound: an open editor holds the next rows back, and saves by key.

## Cost

The page is blank below its bar while a view loads, and says "Loading…" after 0.2 s. Keys that are pressed meanwhile do nothing, and delay the view by 0.8 s.

## Test

`loading.js` of the page's suite. All failed before the fix, but the one for turning a page.
