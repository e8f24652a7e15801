# The cleaner deleted what a kept version needed, while its snapshot could not be read

Names: r4-vstore-2
State: fixed

## Who found it

A tester, which is a model, by reading `Marks.add`. Its runs did not show it. Another model showed it and fixed it.

## How it showed

One node ran with `history_seconds=50` and `undo_seconds=3600`. An upload overwrote an edit, and a byte was changed in the pack that has the snapshot of the version before that upload.
After a restart and 170 s the byte was put back. The export of that version said `table_damaged`, since the sound segment with its edit was gone. With the fix it has the edit.

In the simulation, an erasure also had the unreadable segment itself deleted after half an hour. That needs a table whose files are objects of their own.
A small table's file lies beside the snapshot, so the next kept version names that claim. This may be why the tester's runs kept the pack.

## Cause

For a kept version whose snapshot it could not read, the cleaner kept the data files, but took no segment or run for needed. A cleaner that had read the snapshot before remembered them, so it took a restart too.

## Fix

Such a snapshot may name any segment, pack or run that was there before its table's last commit. Those are spared until it can be read, has expired or is purged. `Mender` gives up none of those claims either.
The version's own end is no bound, since a move copies its files into later claims.

## Cost

While one such snapshot can't be read, the old segments and runs of all tables stay, for up to `undo_seconds`. Purged rows still leave the objects that can be read, except for edits that release 0.1.0 wrote.
An erasure that any damaged object holds up waits that long too, which belongs to [damaged-pack-holds-up-erasures](damaged-pack-holds-up-erasures.md).

## Tests

In `KeptVersionsTest`, `keptVersionOutlastsReadErrorsThatAreLongerThanTheHistory` and `unreadableKeptVersionIsNotGivenUpToEndAnErasure` fail without the fix. `whatWasSparedForAnUnreadableKeptVersionGoesOnceThatHasExpired` guards its bound.
