# An erasure ended while the cleaner spared purged files

Names: erase-spared, erasure-ends-beside-spared-files
State: fixed

## Who found it

An independent reader, which is a model, suspected it for pins. Another model showed and fixed it, and found the other two cases.

## How it showed

In the simulation, the erasure ended and purged rows stayed in the store:

- in the data files of an export that began before the purge, for as long as its reader liked;
- in the runs of a merge whose claim was still open;
- in the table's former data files, while its snapshot could not be read.

## Cause

A round counted as clean if no deletion had failed, whatever it had spared. A claim didn't say which table it was for.

## Fix

The claims of pins, merges, folds and purges name their table and its pointer's generation. The cleaner closes those from before a pending erasure, which is safe at any time, and a window doesn't count for the erasure while one is open.
Nor does it count if a data file of the table's former owners was spared on suspicion.

That left the data files that no table named at the purge, such as a failed upload's. They were spared beside any unreadable snapshot, and nothing said whose they were. A later model gave every owner of data files a `Deed`, a small object that names its table.
A file whose deed names a table that can be read is no longer spared. One that stays in doubt keeps its table's erasure pending, or without a deed every erasure. The cleaner writes the deeds of earlier releases' files while it can read their tables.

From level 7, files without a deed that hold up an erasure are the obstacle `unowned-files`. The status names it, and `cluster give-up` names the unreadable tables and has the cleaner delete the files. If other tables become unreadable, the operator must agree again.

## Cost

- A claim's record has a new field, `source`. Older records lack it, and are closed as strays after an upgrade. No backup holds claims, and the format's number had already risen for this release.
- One more small put for each part, fold and purge that writes data files, one more object for each owner, and one more listing in each window.
- A table that was unreadable before the upgrade, and has data files, keeps all erasures pending until it is mended, dropped or overwritten, or those files are given up.
- An export that began before a purge is now cut off whenever it still needs a purged file, as the docs allow.
- If a table can't be read just after its purge, the erasure stays pending until it is mended, dropped or overwritten, even if the purge kept the file.

## Tests

In `ErasedBytesTest`, `stalledExportKeepsNoPurgedFile` and `erasureDoesNotEndWhileItsFilesAreSparedForItsUnreadableTable` failed before the fix. `slowMergeKeepsNoPurgedRun` opens the claim itself, and failed when claims named no table.
`exportsOfAnotherTableAndFromAfterThePurgeKeepTheirPins` guards the others.

`filesOfAFailedUploadAreErasedThoughAnotherTableCannotBeRead` and `erasureDoesNotEndBesideSparedFilesThatMayBeItsTables` show the deeds. `filesWithoutADeedAreNamedAndGoOnceTheyAreGivenUp` fails without the obstacle.

`fileThatAPurgeKeptIsSparedWhileItsOwnTableCannotBeRead` waited for the erasure's end before it looked. It now waits for 20 rounds, looks, and has the erasure end after a drop.

On a cluster with a slow reader of an export, the purged files went in the first round after the purge, and the export was cut off. The bug itself was not shown there: before the fix they went after 60 and 96 s, when that export had been cut off too, for a cause that was not traced.
