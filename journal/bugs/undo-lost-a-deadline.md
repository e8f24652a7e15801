# The page's Undo made a temporary edit permanent

Names: browser-1
State: fixed

## Who found it

A model that used the page in Chromium, as a person would. Another model fixed it.

## How it showed

A row's edit was to expire in an hour. Another cell was changed and the change undone. The deadline was gone, and the whole row was held against later files.

## Cause

Any edit cancels a deadline. Undo saved the old value as a further patch, and never knew of the deadline.

## Fix

`POST T/edits/lookup` gives `expires_in`. Undo of an edit or a deletion puts the row back with the time that is left, unless it has been edited since. A save that cancels a deadline says so.

## Cost

The deadline may move by a second or two.

## Test

In `held.js`, "brings a row's deadline back", which fails without the fix. "lets an edit that was given a deadline on the page run to its end", in `feeds.js`, covers the expiry itself.
