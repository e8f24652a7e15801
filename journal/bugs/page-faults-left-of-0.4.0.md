# Three late faults of the page of 0.4.0

Names: page-faults-left-of-0.4.0
State: open for the preview of a changed export. The other two are fixed

## Who found it

A tester of the web page, which is a model.

## How it showed, and its cause

| It shows as | Cause |
|---|---|
| The history names who sent a reviewed file, but not who approved it, in the API too | The commit has only the sender's token |
| A tenant's user finds a review of a new table in no list, and needs its address | No request lists a tenant's uploads |
| After a rename, the preview of a changed export has the names of the export's version | The engine compares the file with that version |

## Fix

A reviewed file's commit now lists its approver's token after its sender's. The page asks for the names that have a file in review, with `in_review=true` on the list of tables. None was tried for the preview.

## Test

Two in `reviews.js`, which were marked `todo` until the fix, and one in `exports.js`, which still is.
