# After a purge, an undo still let a deletion settle

Names: try7-1
State: fixed

## Who found it

A tester, which is a model, by playing random histories on a purged and an unpurged table. A model fixed it.

## How it showed

A key was deleted and purged. A file without it came, the key was deleted again, and that upload was undone.
Two more files lacked the key, the deletion settled, and the next file that listed it brought the row back. Without the purge it stayed out.

## Cause

A gap in [the fix for undos](undo-lets-a-deletion-settle.md). The undo noted that the key had been absent only if the returning file had its row, and the purge had taken that out.
The next upload counted the erased row's fingerprints, in the notes that came back, as the row.

## Fix

An undo or a restore reads the notes that it brings back, and counts an erased row as the returning file's. Its own note keeps the fingerprints.

The tester also read that if a key is put or cleared while an undo runs, the note of an earlier round goes on hiding the restored ones. The later round now writes those again.
Nobody has shown a wrong row from that, and no test aims at that race.

## Cost

An undo or a restore looks up each edited key in the returning notes. No format changes.

## Test

`LastingDeletionsTest.deletionOfAnErasedKeyThatAnUndoneFileLackedNeverSettles`. Each history of `PurgedTwinsTest` now ends with three rounds of random edits around a purge and an undo. Both failed before the fix.
