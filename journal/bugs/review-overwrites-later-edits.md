# "Send for review" overwrote edits from after the preview

Names: test-clients-3
State: fixed

## Who found it

A tester of the clients, which is a model. Another model fixed it.

## How it showed

A user chose "The file is the whole truth" and previewed it. A colleague then saved an edit. "Send for review" asked nothing, and the approval overwrote that edit, which "Replace" would have kept.

## Cause

The button read the options anew. It lacked the preview's base and the check that the preview is current.

## Fix

A review is sent the same way as a replace, with the same options. After a refusal for too many changes, it takes the options of the sending that was refused.

## Cost

None.

## Test

In `reviews.js`, "overwrites only the edits that the preview counted, as a replace does".
