# An independent check before 0.3.0

A model that had written none of the code tried for two hours to make real clusters lose data or answer wrongly. It found no loss and no wrong row. It found three other bugs, none of which had reached a release.

## What was found

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| A restarted store node stayed unready | `RECOVERY`, after `stream_kill_store` | It kept asking for a large object that its peers had listed and then deleted. A peer vouches for no absence to a caller behind its fence, and repairs name no epoch. By the code, a ready node would have stopped repairing in the same way | A copy needs no such word, and passes over what the peer no longer has, as it did for small objects. `ChangingListTest` |
| A following backup left a mended table out | Reading | It tried a damaged table again only once its pointer moved, and a disk that comes back moves none | Every round tries it. `FollowingBackupTest` |
| A request got 500 as a node was removed | `CLEAR_ERRORS`, over TLS | The engine chose a builder that the roster had just dropped | That counts as an unanswered attempt. It has no test of its own, since the window is the delay of one task |

The first was taken for a timeout on starved cores until the same object failed from both peers. Naming the epoch in repairs would have mended it only while the peer is ready itself.

## What was tried

Everything shared four cores, of which the checker's 13 processes want about twice as many. So its runs made few faults, and with builders' heaps of 512 MB most mid-stream faults met no upload.

| Check | Size |
|---|---|
| The checker | 13 runs with 91 faults and steps: streams, ends of uploads, backups, disks, S3 and its outages, TLS, erasures, healing, commits, nightly files and planned stops. Not zones or `check-hosts` |
| Gzip from gzip, pigz, bgzip, igzip, libdeflate, 7-Zip and zlib, with flushes and many members | 18 files of 4 to 10 MB, each also cut, flipped, holed or extended in six ways |
| A table against a model, while the memory that nodes saw turned scarce and plentiful: replaces, differences, merges, undos, purges, drops, 1 to 64 shards, kills and pauses | 1.3 million keys of lookups. Every key and the export were compared before and after, once with 1.4 million rows |
| Whole files of 10 million rows over standing puts, patches and deletions, with edits and a merge near the last byte | 4 files, and about 290,000 edited keys after each |
| Purges, drops and a tenant's deletion among dormant copies, across kills, a store's outage and an old disk | 1,800 tables. No purged value was left in a serving node's files. The store's rewritten segment is compressed, so a search says nothing of it |
| Two of three voters alone, of which one restarts with its own, an old or an empty disk, as the third returns or stays away | 8 rounds, with 3,946 saved edits and none lost |
| A serving node's restart over flipped, moved, cut or old files of dormant copies | 300 tables, in five ways |
| The command line's parts with quoted line breaks, plain, gzip and zstd, killed and resumed | 4 files |

## What was left

One run broke `EXACT_CHANGES` without a wrong answer: the checker never read the changes that would have told it the order of two edits. After a recovery it needed `GET T` to go on, and for three minutes that took over its 3 s on one table.
The likely cause is that a copy counts rows for one request at a time, even for those that were given up, and four came each second on starved cores. That was not traced. Letting all who wait share one count would end it.

The model of the third check was wrong once. Its edits sometimes agreed with a file in one cell, which then rightly settled.

## A second check, after cf6b068b

Another model that had written none of the product did this while Raft's transport, the readers, differences and the shelf were being changed. It found no loss and no wrong row. Its last runs were on 0a394f2f.

| Finding | What was done |
|---|---|
| The checker could not see one node's replies go back, since `FORWARD` goes by the copy | `NODE_FORWARD`, which then passed 124,000 lookups |
| By reading, a node whose own copy failed could forward to an older one | Mended in 803c1d1f |
| `check-all` left its healing part out of the verdict | Mended |
| The last file is no repeat if it changes the shards. The checker met that once shards changed each minute again | The promises and the checker now allow it. By reading, its first sending can then be restored, but not undone |

| Check | Size |
|---|---|
| The checker | 21 runs, of which 19 passed, with 178 faults and steps. Each of the 13 parts of `check-all` ran by itself, most with fewer faults and a half to a sixth of the load, and some on three processes or with only the nightly table. The script has still not run whole. `stop_under_fault`, `backup_killed` and `backup_under_wrong_clock` were not reached, and `kill_in_fold` met no fold |
| Random keys and cells as CSV, gzip, zstd, JSON Lines and Parquet, by HTTP and the command line, with differences, duplicates, edits and shards, against DuckDB | 146 files of up to 1.5 million rows. One more export was not compared, since DuckDB's parallel reader gave up on it |
| Zstd of many makes, whole, cut and flipped, against `zstd -d` | 54 files |
| A table against a model, with merges, undos, purges, shards, expiring edits, counts of rows, kills and pauses | 3 runs and 935,000 keys of lookups. Memory was scarce enough for cold copies in two |
| A voter's or store node's disk from a planned stop comes back after later writes, beside a node that lacks them | 4 rounds. It waited each time, and none of 2,115 edits was lost |
| Purges among dormant copies, as above | 1,800 tables, and no purged value found |

Both failed runs were of `check-hosts` on four cores. In one, most requests timed out, so the changes expired unread and `EXACT_CHANGES` lacked the order of some edits. Three tables went nearly unchecked there.
In the other, the script found no leader in the status while edits were committing. That status took about 25 s and wasn't kept, so starvation is only the likely cause. The script now asks three times, and keeps the answers.

The first guess, that four cores could carry the checker beside a build, cost half an hour. `--slowdown` came of that.
