# The second fixes after 0.4.0

Models did all of this: the fixes, the testing and this page. Each bug has its own file in [bugs/](bugs). This page has who tested what, what became of each suspect, and the leads that are left.
It follows [the first fixes](first-fixes-after-0.4.0.md).

## Independent testing of fc6ff7fa

Each tester had four cores of a shared machine, whose load average was 40 to 400. So they judged no promise of time, and may have missed races.

| Part | What held | Finds |
|---|---|---|
| The core | 213 promises were exercised. Over 200,000 saved edits and 170 faults, with torn power cuts, changes of members, shards on two builders, and 1,225 dormant copies | test3-core-1 to 8 |
| Clients | 102,422 edits through the Java client and `almanac apply` under 8 faults. 335,036 answers with shards and a remote zone. `CutFile`, `export --follow`, reviews, and narrow tokens that expire | test3-clients-1 to 10 |
| The operator's tools | From 0.4.0 forward, back and through `--finish`, with TLS, zones, shards, MinIO, kills and pauses. Every node replaced, also with `--lost`. A change of the CA. About 13,000 writes | test3-oper-1 to 7 |
| Reading for races | The speed-ups, against the sources of Netty, Ratis, RoaringBitmap and the JDK, but not of Vert.x or zstd-jni. No second shared buffer. 54 uploads of 85 MB held under 37 pauses and 5 kills | read3-1 |

The records under faults showed no loss and no wrong answer. The finds came mostly from reading the code and then telling a short story, and about half of the 26 had been listed as leads.

## Testing of the fixes

Further testers tried to break the fixes, for 20 to 45 minutes each. They found 13 bugs. The mends of those had no tester.

| Fixes of | What held | Finds |
|---|---|---|
| Threads and the operator's commands | 25 faults under 357,517 edits, and 1,704 bad or cut requests, ended no node. A committer that a debugger stopped ended its node after 60 s. The commands work on nodes of 0.4.0 | try-threads-1 to 3 |
| Forced starts and voters | Seven changes of voters with a newcomer or leader that was killed or paused. A force after a roll from 0.4.0 and back | try-forced-4 and 5 |
| The Java client | 693 drops, restores and edits under 83,000 enrichments. 1,500 local tables through freezes | try-client-5 to 8 |
| Merges and undo | About 530 stories. From 0.4.0 forward, back, forward and through `--finish` | try-merges-7 and 8 |
| Erasures, room and admission | 138 purges and 18,543 edits through 42 faults, 16 of them power cuts. The closing of Ratis's segment was read against its source | try-room-1 and 2 |

No tester tried the fixes of the sync and of reruns, of wrong clocks and outages, of the page, of a restart in a cut on a bucket, or [those from separate machines](limits-after-the-fixes.md).

Second readers found the changed tests and models as strict as before, with two exceptions. `MergeHours` lets another table's hours end a restored merge at level 6, and `SilentNodesTest` waits 15 s where it waited 45.
The checker no longer excuses a refused undo after overlapping merges, which is right only from level 7.

All 21 scripts of the hangs, crashes and stalls printed RIGHT on 4d36e897, once each. That includes reads-16, which [still shows](bugs/reads-16.md) on starved cores.
[The main job](main-job-after-the-fixes.md) was timed in turn, and [seven bugs were put back](planted-bugs.md) to try the checks.

## A roll from 0.4.0, judged by both rules

The checker of 0.4.0 rolled three nodes to 5068b5f5, back, forward and through `--finish`, without faults, on six crowded cores. **It reported 34 wrong answers,** since the fixes changed how replaces and undos meet merges, at either level.
The new checker then judged the same record, and reported 10. No finding is in both lists. The old one objects to versions of the table `small` up to 1881 and from 4182 on, which new nodes made. The new one objects only to versions made about the time of the way back, before the second roll was through.
So each release followed its own rule, and no checker can yet judge a roll as a whole. Neither reported a lost write or a wrong lookup. The old one reported one export with a row more than its model had, which the new one accepts.

Six lookups failed in the roll, all through the Java client of 0.4.0. That is not traced. The longest edit took 2.0 s.

## The suspects

A suspect that became a find is not repeated here. "Seen" means once, on real processes.

| Suspect | What was tried |
|---|---|
| A dropped table's rows after a node has called it missing | Not shown in 2,415 lookups of a table that comes and goes. No restore or purge followed a drop |
| Members under power cuts and full disks | Not shown in 24 rounds |
| A node's pid file after a power cut on a full disk | Not shown in one start |
| Dormant copies under power cuts | Not shown in five torn cuts |
| A retry that joins a costly first try | Not aimed at. Writes that were sent three times at once under one key, beside faults, all got one outcome |
| A minute without edits, and the old wrong answers | Not shown in the records above |
| Late Java lookups | Not shown. The longest of 27,421, in 16 faults, took 2.1 s |
| A client fetches purged rows from a cut-off node | Not shown with two copies. With one it was test3-clients-8 |
| A client forgets `unauthorized` | Not shown, but the cut was one-way |
| A deleted `almanac-lock` | After two writers the next start lacked a table. It gave no wrong row |
| Padding is judged anew in each part | Not shown with `CutFile`. The command's own cuts weren't tried |
| A `read` token gets a review's samples | Not shown in one try |
| A following backup reads its CA once | Not shown: it went on |
| A forced start loses added stores | Not shown with four that joined beside a dead voter |
| `allow_empty` turns `too_few_rows` off | Seen, and as the contract orders |
| A rule that is set during a review isn't checked at its approval | Seen, and within the promises |
| A retry takes new settings | Seen: with `merge_hours` lowered to 0 after its base, the request overwrote a merge, and counted it |
| The sync ignores the charset of `Content-Type` | Seen: ISO-2022-JP is stored as its escape codes. ISO-8859-1 is refused |
| Spark's `_spark_metadata` | Seen: a part that it doesn't list is loaded |
| One field for a key of two columns | Seen: `almanac enrich` gives no row and no error |
| After a recovery, a deleted tenant's name rests again, and an edit's `expires` can be past | Both seen |

## Leads that are left

All are read from the code, unless they say otherwise.

| Part | Lead |
|---|---|
| Merges | Seen: a merge that is open across the undo of an added column gets 200, and its cells of that column are stored nowhere. Seen: a recognised export overwrites a later merge, uncounted, once a file has agreed with that merge after its hours |
| Expiry | Each restart of a committer can set the shared time back by up to 30 s. An edit expired 47 s late after four restarts, and the promise is 60 |
| Clients | A connection whose token was suspended gets `unauthorized` for up to a minute after `token resume`. Seen: with the admin token `export --follow` outlives its tenant, and so would follow the next one of that name |
| Clients' memory | Seen: with a token for all tenants, each Java client keeps about 20 MB of routes to 100,000 tables, outside `localBytes` |
| Reruns | An approved review ends no earlier run's record, so a later upload of that run's bytes may report the old outcome |
| Copies | If reading the shelf fails at a start, lost dormant copies wake only when they are asked for |
| Commands | `safe_to_stop` counts a stuck copy for 5 s. `up` after an interrupted `join` starts its leftover entry. A drain ignores uploads that arrive after it began |
| Forced starts | Shown twice, as try-room-1: after an erasure, `cluster force` on a spare says that it goes ahead, and is ignored. The manual says to force no spare |
| Columns | If a row is deleted while a column is removed, and that removal is undone, `undelete` refuses the column's old value |
| Kubernetes | Pods keep their own secret, so they wouldn't take the one that `recover` makes |
| Not tried | `give-up` with three stores, backups in parts, remote zones in an upgrade, the web page, the sync from a bucket, and most of the suspects that old fixes left without a test |

## The loosened tests of 0.4.0

| Test | Now |
|---|---|
| Six known bugs whose tests had come to assert less | Five have an expected failure again. The undo across merges of 0.3.0 has none: those merges stored too little for any exact result |
| A story whose clients stopped uploading in parts, after a table had 59 runs where the auditor allows 58 | Not changed. The product's bound is 48 runs and one for each open upload, which the auditor demands too. Its fixed 58 is no promise |
| A balancer that takes an empty server in turn | It would have passed if no put had succeeded, and now demands the one that meets only the real server |
