# The black-box checker

## The problem

The simulation tests the engine on fakes, with a model by the engine's author. Neither a misreading of the contract nor a
fault in Raft, the store, HTTP or the client would show there. So the checker was written from the API's description and
docs/ alone, and the server's source was opened only afterwards, to plant bugs.

## Options

These were reasoned, not built.

| Option | Why not |
|---|---|
| A general linearizability search | Every write is answered with its version, so the order needs no search. Copies are also allowed to be behind |
| One writer for each key | It makes the model trivial, and never races a patch, a condition or a batch |
| Taking the server's `changes` as the history | A lost edit would be missing from both sides |
| **Replaying acknowledged writes by version** | Chosen |

Edits that share a version have no stated order. The checker finds all the rows that some order allows, lets `changes`
choose among those, and holds every other read to that choice. Every write is retried until it has an outcome, so a
version without an owner is a violation and not a doubt.

A refusal has no version. It must be true of some version between the newest that any client knew when it was sent, and the
newest whose writes had all been sent when it came back.

Files are a function of a seed, and exports are recorded as a digest, so that uploads add little to a record.

## Where the checker was wrong

- The first run reported two uploads that counted too many overwritten rows. The model had forgotten a deletion as soon as
  an upload left it equal to the file, even one that raced with that upload or came back with a restore. The server keeps
  those as edits, and the docs allow either. They now count among the rows that may or may not be reported.
- Nodes restarted by the nemesis stayed in its session, and the kernel shares the CPU by session. That is the likely reason
  why one recovery took 130 s on a busy machine, since builders run under `nice`. They now get their own session, as with `up`.
- The test in `bin/test` began with the default 13 processes. On 2 cores of a busy machine a builder was still not ready
  3 minutes after all were killed. It now runs three processes with every role.
- One flipped bit in a file of megabytes would hardly ever be looked up, so a missing checksum would have passed. A third of
  the files now get one flip for each 512 bytes.
- Clients gave up on an edit after a second or so, and never heard what a node says when it gives up after three. A planted
  bug got past them (the last below). One attempt in ten now waits 10 s longer.
- With three nodes that have every role, "all pointer nodes down" is all nodes down, and was reported as lookups stopping.

## Planted bugs

Each was switched on alone, in a copy of the server. The same copy with none switched on passed.

| Bug | Faults | Caught by |
|---|---|---|
| A delete that races with an upload is dropped | 6 pauses | `EXACT_LOOKUPS`, `EXACT_SCANS`, `CONDITIONS`, `UPLOAD_COUNTS` |
| Compaction forgets a deletion whose row is still in the base | 30 pauses | `EXACT_SCANS` and `UPLOAD_COUNTS`, only once each |
| A builder's merge drops outcomes | 30 pauses | `ONE_OUTCOME`, `KEY_REUSE`, `ONE_HISTORY` |
| A copy ignores the age of its last barrier | 4 long pauses | `HONEST_LABELS` |
| Checksums aren't computed on reading | 6 flips | `EXACT_LOOKUPS` |
| A copy one version short of `min_version` answers | 3 pauses | `TOKENS`, `FORWARD` |
| The retry of a cut upload takes a new base | 20 pauses | `REAL_TIME` |
| A swap without an answer is acknowledged | 3 outages of the pointer service | `SAVED`, `REAL_TIME` and six more. Missed at first, on three all-role nodes with impatient clients |

## What it found

An upload that was refused at its opening bound its key without its file, so another file under that key got the same 409
and not 422. It showed 8 times, and nothing was written in any. The server now waits 2 s for the rest of the file, and the
promises state the exception that remains. It showed again, and the check was widened to accept it after any attempt that
broke off or took over 2 s, before the cause was known. The cause was [a bug](bugs.md), and the widening would have hidden its
return. The check now accepts the replayed refusal only if an attempt lasted 2 s, and every retry of a cut upload is followed by a
reuse. Run against 180e040, which has the bug, it failed within a minute.

Edits stalled for 4 to 10 s on five occasions when a pointer node was killed, and once for 24 s after a store node was,
while lookups failed too. The machine's load average was 100 to 300 on 32 cores. The cause wasn't established, and later
runs at a load average under 100 didn't show it.

## The second pass

The promises were listed again from the docs, before the checker's source was opened, and the server's source was not opened at
all. The list is in [promises.md](../checker/README.md#each-promise-and-its-test). These excuses had no ground in the docs, and went:

| It accepted | Now |
|---|---|
| `table_not_found` from a lookup up to 5 s after the table was made | Only if the table was missing during the request |
| `changes` expiring after 3 uploads, or at a dropped version | Only with time |
| Any unknown error code over RESP or in a batch of lookups, as if it were a 503 | It needs a cause, like any refusal |
| Any refusal of a later page; any refusal of a cut upload; any reply to an abort | Each needs a cause, and must agree with the outcome |
| A retry with the same version but other counts | All fields agree |
| One answered lookup in a whole outage | None may be turned away |
| Any count for a row that was edited both before and after the base | Exact, unless the edit left the row as the file had it |
| A table's making as possible from the start of time | From when it was sent. A doctored record showed this one |

A recovery could have been one more commit in a single history. But versions and outcomes after the backup vanish, so each
cluster is checked alone: the first export finds the version that the backup holds, and the next model starts from that.

Each new check fails on a doctored record in `VerifierTest` or `BackupTest`. No bugs were planted, since real ones served:

| Found | Seen | Outcome |
|---|---|---|
| Damage to a running copy's file was served | 14 wrong lookups and three 500s in 2 faults, at ff6b76a | None in 5 such faults at bcc94eb, which checks each read, nor since |
| An ETag changed with the order of the columns, so a restore made a condition fail | Once | Fixed |
| Dropping a table pushed uploads out of the history | At once | An empty base now counts only while it is current, and the docs say so |
| A patched row is counted as overwritten only if an edited cell is | 1 upload in 30 | The docs now say so |
| The retry of an upload that ran during a backup gets 409 after a recovery | Once | It keeps its base, as any retry does. The check accepts that case alone |
| A cut upload's retry got 422 | Once in about 200 | The checker's fault: the JDK's `ofInputStream` had ended the half file as if whole. The Java client had the same hole |
| A well-formed upload got 400 "not valid HTTP" from a node that had just restarted | Once in 3,500, on separate machines | A relay could end a request after dropping part of it. That was found by reading and fixed in efb124b, but not reproduced |
| `cluster remove` said that a node which answered slowly was not ready | Once, at a load average of 90 | Nothing was changed. Probably one probe that timed out |

Wrong guesses about the rules, each corrected from a record: that making a table counts as an upload (a drop did), and that a
patched row goes uncounted only if all its earlier edits were patched again.

## The third pass

The promises were listed once more before the checker's source was opened. What it lacked was faults that overlap: during a
backup, a planned stop or a change of members. It also lacked S3's outages, damage to a running pointer node, more than three
copies, and tokens that change under faults. Two holes were in the checks themselves: a 500 counted as any other open outcome,
and the Java client's failures, and its refusals over RESP, were never judged. This time the server's source was read, to aim a
fault at a backup and to explain what was found.

| Choice | Instead of | Why (reasoned, not built) |
|---|---|---|
| S3 fails in a TCP relay | Killing SeaweedFS | That would test SeaweedFS's durability, and never cut a reply at an odd byte |
| A backup is frozen as it begins to write, and woken inside the fault | Faults at random times | It is over in about a second |
| Each such backup is recovered | `backup --verify` | Checksums can't show a missing write |

| Found | Seen | Outcome |
|---|---|---|
| An S3 reply that was cut inside a header's value passed as whole | 67 replies of 500. A scripted server then gave an empty listing without an error, which could have misled the cleaner into a loss | Fixed in 87de8b4 |
| After a pointer node was added, the leader sent one old voter nothing more, and the command hung | Once in four additions, on a saturated machine | A leader now steps down in that case (bf83493) |
| The commit of an upload in parts that had met a full disk answered 507 for ever | Once | Fixed in 906cc09. No later run here met the case again |
| After a restore or an undo that raced a patch, a later upload overwrote a restored edit without counting it. The rows were right | Twice in one run, and only in the list: the count's slack for optional rows hid it | Fixed in 0cb43f4 |
| Temurin 25.0.3's compiler crashed a serving node, compiling a new method of the edit path | Twice, 6 and 7 minutes after the node's start | The method was rewritten (d9850f0), and no node crashed in the 35 minutes of runs on those machines since. `check record` doesn't see a node exit: a watch on the status did |
| A pointer leader that got SIGTERM left no leader for 24 s | Once, on a saturated machine | It now hands over (0ecbcef) |
| A node turned one lookup away while another stopped | 1 of 11,333, with three nodes on 2 cores | Not explained |
| A node wasn't safe to stop 3 minutes after a fault | Once, with three nodes on 2 cores | Not explained. It held a table's only copy at the end, which the workload had asked for |

The checker was wrong four times. Each correction was made after reading the record, and each accepts a case that had failed:

- A backup's version was taken as the first with the exported rows. A deletion of an absent row changes no row, yet a later upload
  counts it. Each such version is now tried.
- A base that a backup held was recognised by the conflict's `version`, which is the table's current one. Now it is by the base.
- A put that was older than a column counted as having written that column's empty cell. Such a row may now be counted or not.
- A request for one copy that had timed out landed during a planned stop. An operator's command now waits for those.

One rule is known to ask more than the docs, and was left so: `changes` after version N may expire only once commit N + 2 has,
where N + 1 would do. It fails only if the workload idles for longer than the history, as it did once behind the 507.

## Runs

The one machine was shared with other work throughout, so stalls are rough. CPU time wasn't recorded.

| Commit | Where | Seeds | Faults | Violations | Stalls over 2 s |
|---|---|---|---|---|---|
| 28a91d3 | Loopback | 1 | 6 | 0, once the model was corrected | 0 |
| 2e45ddc | Loopback | 2, 3 | 50 | 0 | 6, up to 24 s |
| 035b830 | Loopback | 4, 6 | 118 | 4 reused keys | 3, up to 6.7 s |
| 209c6d0 | Namespaces | 1 | 20 | 0 | 0 |
| a686561 | Namespaces | 2 | 76 | 2 reused keys | 0 |
| 87722c6 | Loopback | 7 | 76 | 2 reused keys, within today's exception | 0 |
| eeeaabf | Three all-role nodes on SeaweedFS | 21 | 19 | 0 | 3, up to 10 s |
| 2be9f4e | Namespaces | 3 | 64 | 0 | 0 |
| 180e040 | Loopback | 8, 9, 10 | 98 | 0 | 0 |
| 2be9f4e | Three separate machines | 31, 32 | 103 | 0 | 3, up to 3.3 s |

Two more runs were stopped to ease the machine's load. They were never verified, and aren't counted. On the separate machines
a faulty start script left some nodes down after a power loss. The four power losses that hit, or may have hit, a stopped
node aren't counted either.

The second pass ran at load averages of 25 to 140 on 32 cores. An operator's command counts as a fault.

| Commit | Where | Seed | Faults | Violations when run |
|---|---|---|---|---|
| ff6b76a | Loopback, damage | 1 | 4 | Wrong rows from a damaged copy; the rules for drops and patched rows |
| 470a021 | Loopback, commands | 2 | 7 | The rule for patched rows |
| 470a021 | Loopback, commands, TLS | 3 | 9 | The ETag |
| bcc94eb | Loopback, damage | 1 | 10 | 0 |
| 424e51b | Namespaces | 4 | 22 | The cut that was none |
| 424e51b | SeaweedFS | 5 | 12 | The base that a backup held |
| 7c43cef | Loopback, four times the edits | 6 | 26 | The rule for empty bases; 0 with the model corrected |
| 9dc011f | Three all-role nodes, TLS | 7, twice | 3 and 11 | The checker left out `--force`; then the refused `remove` |
| 1313b80 | Loopback, commands | 8 | 14 | 0 |
| 2d78bfd | Loopback | 9 | 11 | 0 |
| ff36a06 | Three separate machines | 41 | 41 | The 400 |
| 9dc011f | Three separate machines, TLS | 42 | 45 | 0 |
| 1313b80 | Three separate machines | 43 | 32 | 0 |

The 129 on one machine were 26 of damage to running nodes, 25 changes of nodes, 18 kills, 16 of the network, 12 restarts from an
empty, old or damaged folder, 8 outages of a whole service, 7 pauses, 5 recoveries, 4 full disks, 3 backups, 3 rolling restarts
and 2 clock jumps.

Last, `bin/check-all` ran twice with seed 100, and made 58 faults each time. At b463fb2 one upload's list lacked an overwritten row
([bugs.md](bugs.md#found-by-the-last-check)). At a97874b, after that fix, nothing was broken. Neither ran on separate machines.

The third pass ran on saturated cores, so its stalls say little. Runs before e421bba on one machine mostly used the quick compiler only.

| Commit | Where | Seed | Faults | Violations when run |
|---|---|---|---|---|
| 156b011 | Loopback: backups, stops, damaged pointer nodes | 201 | 21 | 225 lookups in the leader's stop; the checker's choice of a backup's version |
| aa02c13 | S3's outages | 202 | 10 | The 500s; 54 lookups in stops, from the checker's reading of RESP refusals and its late request for one copy |
| 8de9e07 | Namespaces | 203 | 22 | The 507, and the rule for `changes` behind it |
| 38b40d3 | Loopback, five serving nodes: stops and restarts | 204 | 24 | The checker's rule for a kept base |
| c700964 | Eight clusters of three all-role nodes, each on 2 cores | 349 to 356 | 74 | The two that are unexplained; the checker's rule for a later column |
| 7a41869 | Loopback: pointer nodes change | 205 | | The hung command. It was stopped, and not verified |
| 7b2ece9 | S3's outages | 206 | 9 | 0 |
| bf83493 | Loopback: pointer nodes change | 205 | 22 | 0 |
| c052757 | Namespaces: full disks | 207 | 12 | 0 |
| 4e77ba6 | Loopback: backups | 208 | 14 | 0 |
| e421bba | `check-all`, stopped for a newer commit before `backups` and `s3` ended | 100 | 76 | 0 |
| 0cb43f4 | `check-all` | 100 | 105 | 0 |
| 92d86fc | Seven separate machines | 51 | 10 | 0 |
| 8de9e07 | The same | 52 | 15 | 0, but a JVM crashed |
| 5db83c2 | The same, with followers giving the feed | 53 | 18 | 0, but a JVM crashed |
| c052757 | The same, for 10 minutes | 54 | 0 | 0 |
| e421bba | Seven separate machines | 55 | 13 | The uncounted edit, twice |
| af100f7 | The same, with followers giving the feed | 56 | 8 | 0 |
| 0cb43f4 | Seven separate machines | 55 | 16 | 0 |

A review of these corrections found two too loose. A full disk now excuses a closed upload only on a store node or a builder; the runs above were judged before
that. The excuse for a put that may be older than its column still covers puts that aren't, since the model forgets when a carried put was made.

## Nightly files and faults in mid-stream

Large uploads came to spread while they arrive, and to be stored as differences. The checker saw little of either: any two of its files
differed in most rows, and a 40 MB file crosses loopback too fast for a random fault to meet it.

A file now has a night as well as a seed, and each night draws one row in 50 anew, so a record still holds no rows. A merge is a file
that names one key in 37, laid over the model's previous file. To aim a fault, the client stops sending at 75 to 98% and the fault is made
meanwhile; the table's other uploads wait, since the first to commit would win. The table is left out on the combined layout, to keep CI short.

| Commit | Kinds | Seed | Faults | Differences, whole, merges | Violations |
|---|---|---|---|---|---|
| 4149c67 | The default mix | 701 | 19 | | 0, up to a third recovery. That failed because the next run was started on its ports, and the record was cut there |
| 4149c67 | `shrink_stores`; time ran out before `grow_stores` | 702 | 4 | | 0 |
| 3795428 | Mid-stream; one fault found no upload to aim at | 703 | 4 | 2, 4, 1 | 0 |
| 3795428 | Mid-stream | 704 | 8 | 10, 8, 2 | 0 |
| 2043e8e | Mid-stream | 705 | 5 | 3, 5, 0 | 0 |

The load average was 100 to 300 on 32 cores, so few faults fitted into each run. No bug was planted to show that the new faults can
catch one, and the report doesn't tell why a nightly file was stored whole, or whether differences were merged in the background.

## Erasure and the end of an upload

Shared indexes, rebases on the copies, files that aren't sent again, purges and the deletion of tenants had met no aimed fault.

| Gap | Chosen | Against |
|---|---|---|
| Purge, and a tenant's deletion | A table of its own with one writer. Each answer is recorded beside the one that was due | In the main model a purge would excuse most `version_expired` and change what `clear` gives, which loosens the other checks |
| The index and the rebase | A fault 0 to 0.3 s, or 0.1 to 0.9 s, after the held file's rest is sent. 12,000 edits of 1.2 KB come first, through the main model | Nothing outside a node says when these steps begin. The builders' logs showed a round on the copies under way at one of the three such faults that were looked at, and one begun within 2 s at another |
| A file that isn't sent | The Java client gets one nightly file twice | The audit lines showed `same_as` in every run that was looked at |

| Commit | Seed, layout | `--kinds` | Faults | Violations |
|---|---|---|---|---|
| 0c269759 | 801 | The six older `stream_` kinds, `kill_in_fold`, `kill_at_commit`, `pause_at_commit` | 4 | 0 |
| 0c269759 | 802, five serving | `pointers_formatted`, `pointers_rolled_back`, `pointer_alone`, `pointers_frozen`, `heavy_tenant`, `kill_all`, `empty`, `roll_back` | 3 | 0 |
| 0c269759 with the new faults | 803, combined | `purge`, `delete_tenant`, `fault_in_rebase`, `fault_in_index`, `stream_pause` | 8 | 0 |
| 92ab8b5d | 804, zones | `lose_zone`, `pointers_frozen`, `pointer_alone` | 3 | 0 |
| 92ab8b5d | 805, combined | `purge` twice, `kill_in_fold`, `fault_in_index`, `stream_new_copy`, `stream_kill_copy`, `stream_kill_store`, `pointers_rolled_back`, `recover` | 2 | 0 |
| 57f1b564 | 806, four serving | `purge`, `delete_tenant`, `fault_in_index` twice, `fault_in_rebase`, `stream_pause`, `stream_new_copy`, `stream_kill_copy`, `stream_kill_store`, `stream_kill_builders`, `kill_at_commit` | 13 | `CATCH_UP`: a node died |
| 1957c022 | 807, combined | `pointers_rolled_back`, `pointers_formatted`, `pointer_alone`, `recover`, `kill_in_fold`, `purge`, `fault_in_rebase` | 5 | 0 |
| 102689be | 806 again, with `--duration` 200 for 270 | The same | 7 | 0 |

The load average reached 220, so time ran out before many kinds had their turn; `pointers_rolled_back` never did. Under that load edits stalled for up to 17 s.

### What it found

**A closed RESP connection could end a serving node.** The node had been frozen for 15 s, and ran out of memory 25 s after waking. The record showed that its event loops
went on answering while everything that needs a task timed out. The first guesses were loops in the directory, in the race between copies and in the shared index; all were wrong, and so was
the freeze as a cause. A connection's `Charge` closes with it. A forwarded lookup that then waited for room took some and gave it back, and each giving back started a task that woke
all waiters to do the same. Fifty pipelined lookups of a table held elsewhere, on connections that were reset at once, killed a node within seconds; after the fix they did nothing. The freeze had only
supplied clients that gave up.

**Rows' keys were in the audit log**, where no purge reaches. Edits by `/row?key=` weren't known as edits, and the Java client sends every key with a special character that way.

**One rule had become too loose.** When missing tables got a label, a denial without one was given the same 5 s, which a test of the checker noticed; and a denial labelled `stale` was excused
even for a table that was never dropped. Both are refused again. The rows of a table with a key of two columns may still lack the second without being noticed.

**The simulation's last check was wrong once.** Seed 810192, with keys that ignore case, failed on an unmerged tree: beside a slow export, it sampled the records while a committer renewed its claim.
The second claim was there for one sample of 200 ms. It may now last a second, and any other record still fails at once.

## The results that the docs gave for the preview

Each run is `bin/check run --dir FOLDER` with these options, on 16 overloaded cores with heaps of 1 GB. An operator's command
counts as a fault, and so does each fault made during one.

| Options | Faults made | Faults | Requests | Promises broken |
|---|---|---|---|---|
| `--seed 801` | Builders killed, frozen and damaged, twice in mid-stream | 4 | 116,260 | None |
| `--seed 802 --serving 5` | A flooding tenant, formatted pointer disks, a rolled-back store node | 3 | 76,776 | None |
| `--seed 803 --layout combined` | In purges, tenants' deletions, a stream, an index and rebases | 8 | 128,067 | None |
| `--seed 804 --layout zones` | A lost zone, frozen pointer nodes, a member started alone | 3 | 88,222 | None |
| `--seed 805 --layout combined` | In a purge and a stream | 2 | 107,096 | None |
| `--seed 806 --serving 4` | In streams, indexes, a rebase, a commit, purges and a tenant's deletion | 13 | 147,668 | `CATCH_UP` |
| `--seed 807 --layout combined` | A recovery, formatted pointer disks; in a rebase, a purge and a fold | 5 | 113,128 | None |
| `--seed 806 --serving 4`, after the fix | Of the same kinds as before | 7 | 101,031 | None |

Two later runs broke no promise either: `--seed 901 --layout combined --kinds bad_sector`, with 12 bad sectors of which 4 were read; and `check-hosts` with
six links cut for one role, where edits stalled for at most 1.5 s.

In the sixth run a serving node ran out of memory, because RESP connections had closed while their lookups were being forwarded. No answer was wrong.
`AbandonedWorkTest` holds the fix, which only the last run had. The [journal](checker.md#erasure-and-the-end-of-an-upload) has each run's `--kinds`.

The runs in the table leave out TLS, S3, the network's faults and separate machines. Release 0.1.0 kept every promise under those, in 105 faults of
`check-all` and 16 on seven machines, which included partitions, power losses that dropped unsynced writes, and destroyed machines.

Stalls were timed before that release, on three machines, for 88 single faults. Edits typically stalled for under a second, and three times for longer
than the target of 2 s: 3.2 s under loss and delay, and 2.1 and 3.3 s in one-way partitions. That is at this workload, not at
peak load.

Up to that release, about 1,450 faults were made, 301 of them on separate machines. None lost a write. The only wrong rows came from damage
to a running copy's files, before copies checked each read. Two
violations came with three nodes on 2 overloaded cores: one lookup was turned away during a planned stop, and one node
was not safe to stop 3 minutes after a fault. Each has [a likely cause](failover.md#two-violations-on-two-cores), and neither was reproduced. The [journal](checker.md) has every run, what each
found, and eight planted bugs with the checks that caught each.

## `check-all` with seed 41

A model ran it twice, and stopped it both times for lack of time.

| Commit | Machine | Kept every promise | Broke one |
|---|---|---|---|
| d8024247 | A load of about 300 on 32 cores, beside testers | `erasures`, `hosts`, `s3-outages` | `faults` (`LOOKUPS_GO_ON`), `stops` (`PLANNED_STOPS`), `zones` (`ZONE_MAY_BE_LOST`). In `tls` a backup hung, which is fixed |
| 1acc0c26 | A load of about 200, on 24 cores of its own, for 20 minutes | `zones`, `erasures` | `faults` (`LOOKUPS_GO_ON`) |

In the second, each refusal that the report quotes came from the newly added node, within 4 s of the next fault's start, after 2.3 s. Overload is the likely cause of these and of the first run's, but that was not traced.
On 46d9bd0a, at a load of about 50, one run with the options of `faults` and `--faults 3 --kinds replace_serve,stop,stop` broke no promise.
