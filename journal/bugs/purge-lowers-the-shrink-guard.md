# A purge let a cut file through

Names: try2-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A file had 1,000 rows. 300 were deleted and purged. A file that was cut inside its 800th row then got 200, and its missing rows left the table. Without the purge it gets 409 `too_few_rows`.

## Cause

The guard compared with the stored count of the last file, and a purge takes rows out of that file. The simulation's model did the same, so it agreed.

## Fix

A file records how many rows purges have taken out of it, and the guard adds those on both sides. A whole file starts at 0. Folds and restores carry the number. A merge takes off the erased keys
that it names, which it finds in the notes, so it is judged as on a table that was never purged.

Counting the notes in place of a number was dropped: a `clear` and a second purge erase those, and the guard would have fallen again.

## Cost

A base has format 3. A merge into a purged table also looks its keys up in the notes. A key that a `clear` and a second purge have erased is new to a merge, so it counts twice until the next whole file.
Earlier purges left no number. `previous_rows` in a commit's reply is still the stored count.

## Test

`ShrinkAfterPurgesTest`, whose 10 cases failed before the fix. The simulation's model now counts erased rows too.
