# A backup that follows

A model designed and built this, and wrote this file.

## The problem

[A backup](backup-and-recovery.md) copied the small files of every table each time, so it ran nightly, and a lost cluster cost a day of writes.

## What a step holds

Every two seconds the follower compares the map with the last one that it saved, and writes one file for the tables and records that differ.

| For a table that changed | |
|---|---|
| All its small files | One edit would cost up to hundreds of KB |
| The store's packs, as they come | Mostly history and other tables' bytes, and a purge would have to rewrite them |
| New files, and old ones by length and checksum | Edits' files have much the same length, so at 4,000 a second two would collide about daily |
| **New files, and old ones by their place in the table's last saved state** | Chosen. The follower remembers the addresses, and a reader checks length and checksum as well |

The addresses live only in the follower's memory, so each start takes a full backup of the small files. Large ones are reused.

## Merging and keeping

A new full backup is made from the last one and its steps, without the cluster. So steps go on meanwhile, the cleaner isn't held, and each merge proves that the chain can be read.
Places are relative to the point before, whichever file holds it, so later steps fit the merged file as they are.

Merging every hour would be simpler, and would copy every small table hourly. It merges when the steps outweigh their full backup, after 5,000 steps, after a purge (at most every ten minutes), and once in the retention.
Each hour keeps its cheapest point: a full backup if it has one, or else its first step. An hour without a change keeps the point that was current in it. The first rule lacked that, and would have deleted the last good state
after a quiet day and one bad edit.

## The cleaner

A step reads snapshots that are seconds old, so it runs without a hold. If a file is gone, the step is made again under a hold, and only then does a missing file count as damage.

## A bucket's lock

Two writers could delete each other's objects. The lock is a file that its holder rewrites every two seconds, and checks before each deletion and each point. Another takes it after seven still seconds.
It uses no conditional writes, which some servers lack, so two that start in the same instant are told apart only at that check.

## A run

One node with every role, the follower, SeaweedFS and the load shared four cores. There were 20,000 tables of 200 rows, and 2,000 edits a second, spread unevenly. It was run once; 100,000 tables were not tried.

| | |
|---|---|
| The first full backup, 112 MB | 11 s, with the command's start |
| Steps in 40 s of load | 21, so it kept its pace of 2 s, and was at most about 4 s behind |
| Their size | 29 MB, or about 370 bytes an edit |
| The follower's processor time | A third of a core |
| `recover` from the bucket, until the new cluster was ready | 21 s. Four tables were compared, and were equal |

A later run had 100,000 tables of 100 rows and 4,000 edits a second for 30 s, all on three cores, with the cluster on a RAM disk. It was also run once.

| | |
|---|---|
| The first full backup, 332 MB | 17 s |
| Steps | 16, of 40 MB in all. The backup's age, read once a second, was always under 2 s |
| The follower's processor time | 0.3 cores |
| `recover` from the bucket, until the new cluster was ready | 31 s. Four tables were compared, and were equal |
