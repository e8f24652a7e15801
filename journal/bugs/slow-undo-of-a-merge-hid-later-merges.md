# The undo of a merge that outlasted its version hid later merges

Names: r5-vundo-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A wrong merge ended five edits, and its undo was slow. Meanwhile the merge left the history, the edits were compacted, and other merges were confirmed. After the undo, two rows showed the old edit instead of the merge, and a third was absent.

## Cause

A key's merges are logged for such an undo only while it has an entry. `Compactor.needlessClears` dropped the empty entry once the merge that ended its edits had left the history, even if that merge's undo was open.

## Fix

The entry stays while an open upload starts from that merge or from an earlier version. An undo counts from the version before its base, so a compaction of the trail also keeps the undone merge's traces, which tell when the edits ended. The open uploads are now read after the history in both places, so that an undo that opens between the two reads is seen.

## Cost

Empty entries and traces stay a little longer while an upload is open. A compaction of the oldest run lists the open uploads for each slice that has entries to drop.

## Test

`UndoableEditsTest.mergesStayInTheUndoOfAMergeThatOutlastsItsVersionAndACompaction` fails without the fix. The tester's script, which was wrong in two of three runs, gave the right rows in three of three on real processes. The order of the reads comes from reading the code, and has no test of its own. Nor has the keeping of the merge's traces.
