# After a pass that fails, sync erases a merge from that pass

Names: failed-pass-loses-its-base, r3-vclient-1
State: open

## Who found it

An independent tester, which is a model.

## How it showed

A merge is saved while sync watches or sends a file. That pass fails or is killed. The next one commits the same bytes, and the merged value is gone. The tester read this, and the test shows it.

Another tester showed it within one pass, which exited with 0 (r3-vclient-1). A purge, or a file with a column that the merge lacked, got the commit refused, and the pass tried again.

## Cause

Each pass is a new upload, with a base of its own.

## Fix

It is only narrowed. A pass tries again only if another sync has won. Otherwise it fails, and says that the next one will send the file over whatever came since. The cluster can keep no merge in those two cases.

To keep the base in memory helps neither a killed process nor `--once`. The note would have to hold the upload's key, beside what the source held then.
But a first download that was cut has no digest, and an old base over newer bytes lets stale merges win, as in [r1-vsync-5](r1-vsync-5.md). Two processes would also share one key, and abort each other's parts.

A merge that comes between the writing of a source and the next pass is replaced in the same way, as by any upload.

## Cost

None.

## Test

`SyncTest.mergeThatIsSavedDuringAPassThatFailsStays` is expected to fail. `passFailsIfAMergeSinceItsBaseDoesNotFitTheFile` holds the rest.
