# A merge believed a copy that was behind on a purge

Names: uploads-5, leads-1
State: fixed

## Who found it

Two independent testers, which are models. A model fixed it.

## How it showed

A serving node was paused during a purge, and a merge arrived before it had loaded the new file. A merge that brought an erased row back with its old
values got 200 and `added: 0`, and the row never appeared. A merge that deleted erased keys left the file's stored count too low for good. Later files then got 500,
or committed and kept rows that they had dropped. Folds and purges of that table failed.

## Cause

A merge reads the previous file through the copies, and a copy answered if its base had the right version. A purge changes the file under the same version.
`Difference` then took the number of removed rows from the stored count, and stopped searching when it had found that many.

## Fix

- The request to a copy carries the generation of the table's pointer, which the copy must have reached. No purge is committed while an upload is open, so that is enough.
  If no copy gets there in half a second, the merge reads the store, as it did when none answered.
- Wrong counts heal. Only a table that was purged and has differences can have one (`Table.isCountSure`). There a difference searches for all removed rows, whatever the count says,
  and adds up the rows that it met. A fold or a purge keeps the count of the rows that it wrote. Other tables keep the shortcut, and the checks that a count adds up.
- A fold that corrects the count is committed only over the very file that it read. Adding its correction to a later count was dropped: an upload may have corrected that already.
- The fingerprint of a last file's reading has a new revision, so that `same_as` can't keep rows that a file had dropped. Each table's file is sent once more.

## Cost

One more field between nodes. A merge waits for a copy to have the edits from before it, where it needed only the base. On a purged table, each difference walks the earlier
differences once; that was not timed. A wrong count stays, and shows in `GET T` and `previous_rows`, until the table's next whole file, fold or purge. A merge that vanished must be sent again.

## Test

`MergesAfterPurgesTest`. All 14 cases failed before the fix. It makes the wrong count as the bug did, from a copy's false answer.
