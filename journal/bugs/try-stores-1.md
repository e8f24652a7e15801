# The new sync loaded nothing while a node ran 0.4.0

Names: try-stores-1
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

Every pass of a source that tells its age failed with `source_changed`. No release had this.

## Cause

The sync adds ` age=N` to its `if_source`. Release 0.4.0 doesn't take that for a sync's condition, and compares the whole text with the table's `source`.

## Fix

If the upload gets `source_changed` though the table's note is the same, the pass's next try leaves the age out. That try keeps the first one's base, as after any lost race.
The age could also have gone into the tag's random word, which 0.4.0 ignores. That would have saved the second try, but given that word a hidden meaning for good.

## Cost

While the table's committer or builder runs 0.4.0, a changed source is read once more, and its file counts as new, as it did in that release.

## Test

`SyncTest.fileWithAnAgeIsLoadedByACommitterThatKnowsNoAges`, which failed before the fix. The tester's script passes against a real 0.4.0, in a copy that differs only in its web server's port.
