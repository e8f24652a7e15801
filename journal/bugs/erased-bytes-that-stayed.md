# Late puts and a lost snapshot kept erased bytes in the store

Names: pack-left-out, late-segment-put, changed-seed, erased-bytes-that-stayed
State: open. The first three are fixed, but fingerprints of erased cells can be guessed from a backup

## Who found it

Testers, which are models, suspected them from the code. A model showed all three in the simulation and fixed them. None was shown on a running cluster.

## How it showed

The erasure counted as done, and the store still had a deleted row, until the history passed it.

| Name | What it took | Cause |
|---|---|---|
| pack-left-out | A pack's put landed after its claim was folded | Only segments were erased, and this pack was in none |
| late-segment-put | A put of one erasure landed in a bucket after that of a later erasure | Both were the segment's next form, under one name |
| changed-seed | A table lost its snapshot after a rotation or a recovery, and was dropped or overwritten, then purged | It started anew with the cluster's seed, and its shares of packs are tagged by the old one |

## Fix

- A left-out pack that has a purged share is erased and saved into its gap in the segment, read back, and deleted. Deleting it outright was dropped: another table may name the rest. Erasures that are done count too, while their records last.
- A form's number is at least the generation of the newest erasure in it. A late put then has a lower name, and is deleted as superseded.
- A table's pointer has its seed.

## Cost

A pointer has format 2, and up to 10 more bytes. It gets them with the table's next commit, so a snapshot that is lost before that still loses its seed. While a purge is on record, each round reads the left-out packs.

## Tests

Three in `ErasedBytesTest`, which failed before the fix: `packThatItsSegmentLacksIsErased`, `latePutOfAnEarlierErasureBringsNothingBack` and `tableThatLostItsSnapshotIsErasedThoughTheClustersSeedHasChanged`.

## The other suspects

- Torn records and a failed `markDeleted` were real: failed-and-torn-log-writes.md. So was the new tenant's history: rows-of-a-deleted-tenant.md.
- Fingerprints of erased cells stay by design (purge-changes-what-files-do.md). The guide now says that they have no secret and reach later backups, and names the digests of recent requests.
  It also says when a later file lets them go. `fingerprintOfAnErasedCellStaysUntilItsKeyIsClearedOrItsDeletionSettles` checks both ways.
- A cleared entry frees its room late, and that is left as docs/quotas.md describes it. An upload may declare any base in the history, and must meet the clears after that. A purge frees the room at once.

## What is still open

A recovered cluster judges a later file as the lost one would have, and a recovery needs nothing but the backup. So whoever has the backup can recover it, upload a guess, and see whether it counts as a change. No way of hashing helps. A model worked through the two ways out, and built neither:

- A key that is kept apart would have to be given to `recover`, and to outlive rotations. Without it, the next case applies.
- A backup could note the cells as unknown. After a recovery, a file with a really new value would then get no clash, and an edit that should settle would stay. That trades a leak for wrong rows.

`BackupTargetTest.backupAfterAPurgeCannotConfirmAGuessOfAnErasedCell` shows it, as a known bug.
