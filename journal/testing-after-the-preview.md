# Independent testing of 0.3.0-preview, and of its fixes

All testers and fixers were models. Testers worked on real processes, and didn't write the code. Each find has its file in [bugs/](bugs), under a name that begins with `r1-`.

## What was run

| Tester | Build | Found | Held |
|---|---|---|---|
| The core | 96c6bcdd | 4, all from hung, dead or full disks | Nine recorded runs, with about 597,000 requests and 123 faults, had no lost write or wrong row. Two were short of processor time. The record covered about 60 promises, not all |
| Clients, connectors and the page | 96c6bcdd | 8, three of them losses | 219,201 checked rows through the Java client and `export --follow` under faults. Two syncs on SeaweedFS |
| The operator's tools | 96c6bcdd | 5, all in backup and recovery | Upgrades from 0.1.0 and 0.2.0, restarts, drains, rotations, a forced start, killed recoveries and erasure |
| Fixes of columns and undos | dcfdc9ce | 4, three of them new | Duplicates behind merges, and renames across the upgrade |
| Fixes of members, floors and tokens | f4e6d97a | 2, both new | Two recorded runs, with 31,676 requests and 26 faults |
| Fixes of backups, erasure and quotas | f4e6d97a | 6, five of them new | Followers that mend their files, also after the upgrade |
| Fixes of sync, reruns, readers and the page | f4e6d97a | 5, three of them new | Old tags, keyed reruns, apostrophes and searches |

So the fixes brought 13 new bugs that testers found in half an hour each. The mends of those have had no tester.

## Changed tests

The testers judged the changed tests that they read to be as strict, with these exceptions:

- The changed copy of the script contracts-2 is weaker, since its writer ends after 30 s. It should also demand that no version was made.
- `FrozenFormatsTest` lets `bytes` differ after a recovery for every table. It differs for one, whose three runs of edits become one.
- The reference `LateUndo` shared a shortcut with the product, and so missed r1-vcol-1 and r1-vcol-2.
- `RetryMatrixTest` now expects a last file that goes in parts to pass by the rules of its opening. A later tester judged that right.

## The second testing

Its finds have names that begin with `r2-`. The machine was shared, and its load was often over 100, so no time below proves anything.

| Tester | Build | Found | Held |
|---|---|---|---|
| The core | 37b38bd1 | 4: a hang, and three wrong statuses | About 240,000 recorded requests had no lost write or wrong row. Of the promises, 195 held in whole or in part, 9 broke, and **180 were not checked** |
| Clients, connectors and the page | 37b38bd1 | 8, two of them losses | 90,753 values through the Java client under faults. 110 of its 21,714 lookups failed, which nobody traced |
| The operator's tools | 37b38bd1 | 4 | Loaded, killed upgrades from all four releases, and a recovery of each one's backup. Installation with TLS, `force`, and two followers beside an S3 store |
| Fixes of backups, the status and ranges | 63ea4e99 | 5, four of them new. One deleted backups | 101 variants of a file of ranges |
| Fixes of the store and lookups | f9b45f0e | 2, both new | 14 rounds of kills and power cuts, and 15 outages in which no node went back |
| Fixes of undos and sync | f9b45f0e | 4, one of them new | 91 of 92 random tables equalled their twins that never got the undone file |
| Mends of the server | edfffc39 and later | 3, one of them new | Killed recoveries with TLS, and the scripts of the earlier finds in backups |
| Mends of the engine and sync | edfffc39 and later | 4, three of them new | 47 undos beside merges with options equalled their twins |

The testers judged the changed tests to be as strict, with these exceptions:

- A test that a rebooted node forwards lookups in an outage became an expected failure. That node now refuses, since it can't know that it wouldn't go back.
- A new test of heavy lookups had its limit raised from 2.1 to 2.55 s. It is back at 2.1, and passes.
- The new copy of contracts-2 demands that no version was made, but a sync that hangs would pass it too.

## The third testing

Its finds have names that begin with `r3-`. The load was often over 200, so again no time proves anything.

| Tester | Build | Found | Held |
|---|---|---|---|
| The core | 9d511a93 | 5: lost edits, three ways for a node to go back, and a lasting outage. Earlier fixes had brought two | About 300,000 recorded requests had no other loss or wrong row. Of the promises, 232 held in whole or in part, 11 broke, and **141 were not checked** |
| Clients, connectors and the page | 9d511a93 | 6, four of them losses | 70,143 values through three releases' Java libraries, and 112,944 through Jedis and Lettuce. Uploads through nginx and HAProxy |
| The operator's tools | 9d511a93 | 5: a loss from an earlier fix, two leaks to an old admin token, purged rows that stayed, and a short outage | A whole `cluster restart` under load, and upgrades on S3 from all four releases |
| Fixes of sync and the page | 3a3ff691 and later | 3, one of them a new loss | 75 kills of sync, and 47 random undos on the page |
| Fixes of the store and the pointer service | 3a3ff691 and later | 3, two of them new. One lost rows, and its cause was undone | 371 purges under faults, and 20 joins beside a lost voter |
| Fixes of lookups, tokens and backups | fda70b10 | 1, new | The scripts of eight finds |

After the fix of r3-core-5, its recorder ran again on fe727748, on seven cores: 35,532 requests and 37 faults had no lost write or wrong row. Two lookups failed in its first seconds, before any fault, which is not traced.

The README's steps and the demo passed on 098d9952, from a fresh clone with an empty Maven repository.

A model that wrote none of them [judged the changed tests](changed-tests.md#a-second-review). Another judged the changes of `RetentionTest` and `UpkeepTest` right.

## The fourth testing

Its finds have names that begin with `r4-`.

| Tester | Build | Found | Held |
|---|---|---|---|
| The core | 5f954a36 | 1, a loss | 201,176 recorded requests under 54 faults. Of the promises, 159 held in whole or in part, 2 broke, and **223 were not checked** |
| Clients, connectors and the page | 5f954a36 | 4, and two leads that proved real | About 400,000 lookups through three releases' Java clients, and 59 uploads with 118 kills |
| The operator's tools | 5f954a36 | None, in half the time | Erasure on every node, and upgrades from two releases |
| Fixes of the clients and sync | 0dba8d2f | 4. Two are costs of fixes, one is a new wait, and one a remainder | About 50 failed passes, and two syncs under 29 kills |
| Fixes of the store, the cleaner and restarts | 9bde90c8 | A cost of a fix, and a lead | Forced starts, and purges with a store node away |
| Fixes of undos and repeats | f6e28756 | 1, new | Seven undos over long logs equalled their twins |

## The fifth testing

Its finds have names that begin with `r5-`. The load was often over 200.

| Tester | Build | Found | Held |
|---|---|---|---|
| The core | bbdbd1a9 | 1, a lasting outage | 594,732 recorded requests under 156 faults, with power cuts and full, hung and dead disks. Of the promises, 146 held, 13 were flagged in the run with that outage, and **225 were not checked** |
| Clients and connectors | bbdbd1a9 | 6, two of them losses | 57 uploads and 124,000 lookups of the Java client under 28 faults, and 85 commits of three syncs |
| The operator's tools | bbdbd1a9 | 2, one a loss | The README from a fresh clone with an empty Maven repository, and about 25 changes of members under load |
| Fixes of the clients | 2088c1cf | 7. Three were new, two of them losses, whose cause was undone | 30 uploads with `--from` under 14 faults |
| Fixes of the cleaner, copies and backups | 2088c1cf | 2 older losses, with one cause | 42,000 lookups of ranges, and recoveries of 200 tables |
| The fix of the pointer leader | 3a50c348 | None | About 50 rounds of faults, with three and five voters |
| Fixes of first starts | b7f9c2b2 | 2 wrong sentences | Killed upgrades from all four releases, and recoveries of their backups |
| Fixes of sync and the launcher, and the page | b7f9c2b2 | 2 remainders | Edits, uploads and undos in a browser, also with lost replies |
| The fix of undos, for 15 minutes | fb5dfb7b | 1, a loss of the same kind | 419 random histories equalled their twins |

The core's recorder ran again on fb5dfb7b, with 281,685 requests and 67 faults. Of the promises, 159 held and **223 were not checked**. U36 and U37 were flagged for one upload with `as_edits`. It changed a row that a later file had taken out, along with a column that the upload left alone.
The model wanted a refusal, but U36 says that the row comes back. Without faults it came back with the present columns, and a change of the removed column got 409. So the model is wrong, as another model agreed.

The last mends had no tester: those of r5-vundo-1, r5-vsync-2, r5-vclient-4, r5-vclient-7 and r5-client-6.

## `check-all`, whole

It ran on 1bc12d8e with seed 1, alone on the machine and with the nodes' own JVM options. It took 29 minutes for 240 faults and steps, and found no wrong answer or lost write. **It exited with 1**, for two reasons:

- In the part `faults`, lookups that were sent straight to a serving node got 503 in the last 2 s of its removal. The node said that it was removed, and the checker excuses only one that says that it is stopping. It is not settled which of the two is wrong.
- In the part `s3`, one `kill-at-commit` missed its aim.

## Fresh seeds

Each seeded test of the engine played 300 fresh seeds on 37b38bd1. Two failed, neither by a wrong answer: [`TwinsTest`'s 7200156](bugs/empty-partitions-multiplied.md), and [`promisesHoldWhereFeedsMeet`'s 7100216](bugs/purge-repeated-its-rounds.md). Both causes are fixed.

They played 661 more stories on 5f26c89c. One failed, and led to [a wrong answer](bugs/ranges-restored-over-shards.md). With that fix added to 86fc6351, none of 2,771 further stories failed. Only 43 of all these were undos over long logs, which are slow.

[The leads](leads.md) have a page of their own.
