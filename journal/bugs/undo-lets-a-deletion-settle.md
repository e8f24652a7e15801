# An undo let a deletion settle that never should

Names: suspected (a deletion between an upload and its undo)
State: fixed

## Who found it

A tester, which is a model, by reading. A model showed it on a cluster and fixed it.

## How it showed

A file lacked a key, the key was deleted, and that upload was undone. Later files dropped the key, the deletion settled, and the next file that listed it brought the row back.
The rule says that a deletion of a key that the last file lacked when it was saved never settles. The docs had been bent to fit: "after an undo, the last file is the one that came back".

## Cause

That a key was absent is read off the previous file, until an upload notes it. An undo changed that file and wrote no notes.

## Fix

An undo or a restore notes it for each later deletion whose key the returning file has. The reference model follows. The case on the cluster now keeps the row out, and a deletion whose key both files had still settles.

## Cost

One note for each such deletion, in the existing format. It hides the key's restored notes, which made [another bug](deletion-never-settles-after-an-undo.md).

## Test

`LastingDeletionsTest.deletionOfAKeyThatAnUndoneFileLackedNeverSettles`, whose two cases failed before the fix.
