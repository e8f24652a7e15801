# Three faults of the page of 0.4.0 are left

Names: page-faults-left-of-0.4.0
State: open

## Who found it

A tester of the web page, which is a model.

## How it showed, and its cause

| It shows as | Cause |
|---|---|
| The history names who sent a reviewed file, but not who approved it, in the API too | The commit has only the sender's token |
| A tenant's user finds a review of a new table in no list, and needs its address | No request lists a tenant's uploads |
| After a rename, the preview of a changed export has the names of the export's version | The engine compares the file with that version |

## Fix

None was tried. Each needs a change of the engine or the API.

## Test

One for each in `reviews.js` and `exports.js`, marked `todo`.
