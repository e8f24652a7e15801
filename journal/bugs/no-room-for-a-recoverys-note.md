# Backups on a full disk could not be recovered

Names: no-room-for-a-recoverys-note
State: fixed

## Who found it

A tester, which is a model, by reading. Another model showed it on real processes, and fixed it.

## How it showed

`recover` failed with "No space left on device", though it needs only to read the backups.

## Cause

It leaves an empty note of its version there. Only a read-only folder and a bucket were excused.

## Fix

Any failure to write the note gives a warning, which says to pass `--above-version` to the next recovery.

## Cost

None. As with a read-only folder, only the clock then keeps two recoveries apart.

## Test

`UpkeepTest.recoveryGoesOnThoughItsNoteCannotBeWritten`.
