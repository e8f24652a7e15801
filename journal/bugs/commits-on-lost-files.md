# Uploads, merges and undos were confirmed on top of lost files

Names: upkeep-8, siblings-1, siblings-9, upkeep-9, commits-on-lost-files
State: open for edits, and for a merge soon after another. The rest is fixed

## Who found it

Independent testers, which are models. A model fixed it. The undo onto a bad block was suspected from the code, and the lost part was found while fixing.

## How it showed

Each case needs every replica of one file lost or damaged.

- With a bad block in its data file, a table was "replaced" by the same file with `overwrite_edits`. No bytes were sent, and the new version could not be loaded.
- An undo or a restore onto a lost file was confirmed, and made a sound table unreadable. With an edit in the table, it got 503 for ever.
- A merge into a lost file was confirmed. So was an upload whose saved part the store had lost.
- Exports, pages and lookups of the damaged version got 410 `version_expired`.

## Cause

A commit shared files without asking the store for them, and the copies and the builder answered from their own disks. Where the store was asked, it was for a file's last byte,
which it gave even if it knew of a bad block elsewhere in the file. Readers of the history took every missing object for the cleaner's work.

## Fix

- Before its commit, each upload, merge, undo and restore asks the store for the last byte of every file of the table that the next version keeps. An upload in parts asks for its parts.
- An undo or a restore first reads whole the files that it brings back.
- An upload that says `overwrite_edits=true` reads the table whole before it rests on it, by `same_as` or as a difference. Always storing such a file whole was proposed, and dropped:
  nightly jobs with that option would have sent every copy the whole file.
- A store node that knows of damage in a file gives its last byte only after the whole file has passed a new check. Refusing every range was dropped: one bad block in a segment would have taken all its tables.
- A read of the history that meets a missing file checks whether the version still names it, before and after a barrier. If so it answers `table_damaged`.
  A later model did the same for a lost snapshot, which had still read as expired (`KeptVersionsTest.versionWhoseSnapshotIsLostIsNotCalledExpired`).

## Cost

One small read for each kept file, after the last byte of a merge or a difference. An undo, a restore, and an upload with `overwrite_edits=true` that shares the previous file read that file
from the store once more. None of this was timed. No format or message changes.

## Bad blocks that nobody has met

These could still lie under a difference, a repeat, a merge or an edit. The first two did real harm: the replace had brought every row, and would have mended the table had it been stored whole. A later model changed this.

- Every replace reads whole all the files that it keeps, in a read that begins after the upload does. A difference does so while its rows arrive, and a small file that commits in one swap reads only the last file. If that finds damage it may get `table_damaged`, and the next try is stored whole and keeps the edits.
- A merge, and a file that is saved as edits, read the table whole unless the builder has done so lately. Each merge of a feed can't read gigabytes, so "lately" is a second for each MiB, and an hour at most.

A nightly difference or repeat thus reads the previous file from the store once, and a merged table is read at up to 1 MiB/s, or once an hour if that is more. The merge that finds a read due waits for it. None of this was timed then.
From level 7 the store node [reads it where it lies](../real-night.md#what-changed), which for 300 million cached rows ends within about a second, while the file arrives.

## What stays open

An edit is confirmed over a lost or damaged file, and so is a merge over a block that went bad since the last read. Their own rows are saved, but the table was damaged before, and the cure of `overwrite_edits` ends them.

The merges' check was tried for edits too, before each batch in `TableWriter.commit`. In the simulation it refused an edit over a bad block of a small table. It was left out, because the edit that finds a read due waits for the whole table.
For a table of gigabytes that would be longer than an edit may wait, so its edits would fail after each change of committer and once an hour. That was reasoned, and not measured.

To be sure, a write must read the whole table after it has arrived. An edit has 10 s for its outcome, and a table may be of any size, so no fix is possible for edits. Any check that is only recent leaves the same bug within its time.

## Test

`LostFilesTest`, `AgedTableTest.uploadThatWouldKeepLostEditsIsRefusedThoughTheHoldersHaveThem` and `StoreDiskFaultTest.endOfADataFileIsRefusedWhileAnotherOfItsBlocksIsKnownToBeBad`. All failed before the fix, but for
`undoMendsATableWhoseLastFileIsLost`, which guards against refusing too much.

For bad blocks, `LostFilesTest` has `replaceNeverRestsOnABadBlockAndMendsItByTheSecondTry`, `fileIsNotRepeatedByItsDigestOverABadBlock` and `mergeIntoADamagedFileIsRefused`. Its `editOverABadBlockIsRefused` is expected to fail.
