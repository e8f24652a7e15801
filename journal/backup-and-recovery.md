# Backup, and the versions after a recovery

All options here were reasoned about, and only the chosen one was built. `BackupTest` runs it on real processes.

## What to copy

| Option | For | Against |
|---|---|---|
| The store's objects as they are | Keeps the history | A segment holds 30 s of every table's commits, mostly dead, and one live file keeps it. Packs vanish into segments during the copy |
| An export of each table | Readable anywhere | Loses outcomes and the edit layer, so the next nightly file would overwrite every fix made by hand. Recovery sorts it all again |
| **The files that one revision's snapshots name** | The size of the live data. Reads go by address, so folding is invisible. Data files are immutable, so later backups share them | No history. Small files are copied each time |

Each file is checked against the checksum in its snapshot, so nothing about the cleaner can make a backup wrong. It can only
make one fail.

## Keeping the cleaner off

A pin for each table is 100,000 records, each of which the cleaner reads every round. Pins also belong to a node that answers
for them, and a backup runs in the operator's process. So there is one `hold` record, renewed every 2 s, during which the cleaner
skips its two deletions of table data and goes on folding. A round that began before the hold deletes only what was garbage
before it. The price is a store that grows for the length of a backup.

## Never a version twice

Nothing that survives says how far the lost cluster got, which names it made, or whether this backup was recovered before.

| Option | Why not |
|---|---|
| Add 2^32 to each version | The second recovery of one backup repeats the first |
| Count recoveries in the backup's folder | Fails for a copy of the folder, a read-only one, or two folders of one cluster |
| A random epoch in the high bits | Versions may go down, so a client's token would never be reached. About 20 bits are free below 2^53 |
| **The time in microseconds** | Chosen. A table would need a million commits a second to catch up with the clock. It lasts until 2246 |

The clock is the weak point, so every backup and every note of a recovery in the folder serves as a floor, and the jump always
goes 2^37 past it. At first it did so only when the clock read earlier than the floor, which missed a clock set back to just
after a recovery. A larger jump would run further ahead of the clock, which is all that guards recoveries without a note; this
one is 38 hours. A clock that is provably wrong is refused, since a blind jump says nothing about those either. The cost is
16-digit versions, and about 5 more bytes for each version and claim stored in a file.

Names that the lost cluster made after the backup have no pointer to move. Starting every unknown name at the floor, as a dropped
table, would have changed what version 0 means for uploads and the history. So a name stays at 0 and its first commit jumps. That
swap requires the `recovered` record to be unchanged, since a committer that has just started may not have seen it yet. Undo had
assumed that the version before an upload is one less, and now asks whether the upload made the table.

The map's revision jumps to the same number. Claims are named by revision, so no object's name comes back either.

## The secret

The first plan was to back it up, because it seeds the hash of keys. But each snapshot carries its own seed, and the secret seeds
only new names. A new secret is better: a surviving builder of the lost cluster would otherwise join the new one with the wrong
list of nodes.
