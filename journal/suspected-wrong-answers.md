# Runs that had called answers wrong, repeated

A model made these runs, and wrote this file.

**Problem.** Several runs under overload had called answers wrong or had failed, and their text was lost or never traced. The hour's soak had not run on the final code. No part of `bin/check-all` had met the new healing and membership.

**Result.** No run here gave a wrong answer or lost a write. All findings were refusals, timeouts, or mistakes of the harness. The lost texts can't be brought back, so this shows what today's code does under a like overload, and doesn't prove what the old findings were.

The runs had four or eight virtual cores of a shared EPYC with 32. For the first half of them the machine's load was 150 to 400, and its host took up to a fifth of the cores' time. So no time here is a figure of the product.
A commit names the product's code. The harness was that of the next section, as far as it had come.

## What the harness got wrong

| Mistake | Now | Test |
|---|---|---|
| A benchmark printed ten findings, kept none, and then printed every node's log. The checker printed five for each promise | All go to a file. A benchmark's verdict and that file's folder are its last lines | `FailedRunTest`, `CheckerTest`, `VerifierTest` |
| An edit that was refused for a minute, a repeat that timed out, and a version that wasn't seen in time were `WRONG` | They are `UNANSWERED`, and still fail the run | `CheckerTest` |
| If such an edit had committed, its version counted as a write that was applied twice | Each explains one later version, and no more | `anAbandonedEditExplainsOneVersionAndNoMore` |
| A patch's late refusal was wrong if one file had removed its row and the next had brought it back. This was found by reading | Each file since the patch was sent counts | `aPatchMayFindNoRowBetweenTwoUploadsThatBothOvertakeItsReply` |
| `table_not_found` for a table that exists was only an error, and the run passed | It is `WRONG` | `denyingATableThatWasAnsweredFromIsWrongAndARefusalIsNot` |
| One late acknowledgement held up all waiting answers until their queue overflowed, and the model forgot edits after a minute. Such answers went unchecked | The queue is looked through, and edits are kept for ten minutes | `answersDoNotPileUpBehindOneLateAcknowledgement` |
| The checker reported changes that it had never read, and reads that showed a write without an outcome, like any broken promise | They are `UNCHECKED` and `DOUBTFUL`, and still fail the run | `VerifierTest` |
| A fault that missed its aim, or needed a missing library, was dropped or changed without a word | The report lists it as `missed`, which fails `check-all` | None |
| `kill_in_fold` waited for a fold, but by the code the workload's uploads put folds off, or store the file whole | It holds those back, causes a fold, and mostly kills the builder that folds | The runs below |
| To imitate a reboot, the checker took every entry beside the nodes' notes in `/dev/shm` for a folder, and crashed on a list of classes | It passes over files | The run below |
| `check-all` left out twelve kinds of fault | It has three more parts | It has still not run whole |

## The benchmarks under overload

All had four cores, on which the nodes choose the serial collector and no optimizing compiler.

```sh
bin/almanac bench edits --tables 1000 --tenants 300 --other-rows 300k --rows 400k --committers 2 --warm-up 20 --duration 60 RATES   # 1 to 3
bin/almanac bench replace --tables 500 --tenants 150 --other-rows 200k --rows 10M --edits 1500 --hot-edits 200 --keys 200k --warm-up 20 --kill   # 4
bin/almanac bench midnight --rows 1500k --large 3 --rate 20 --before 20 --tenants 30 --tables 100 --other-rows 200k --builders 2 \
  --edits 600 --hot-edits 50 --keys 60k --warm-up 10   # 5
```

In runs 2 and 3 a script also froze one serving node for a second, then the store, and then the other two, about every ten seconds. That had [made replies go back](steady-load.md#ten-times-the-traffic-on-one-machine) before the fallback was removed.

| | Commit | Load | Overload | Answers checked | Wrong | Other findings |
|---|---|---|---|---|---|---|
| 1 | 37b38bd1 | `--edits 4k --hot-edits 300 --keys 600k` | Several times what the cores carried | 19.3M | 0 | 45,479 requests were open three minutes after the last was due, so it failed without figures. About 70 edits timed out or got 429, and the run's own end cut off 1,650. 3.8M answers were unchecked |
| 2 | 37b38bd1 | `--edits 1100 --hot-edits 100 --keys 165k` | 63% of the keys' rate was carried. Edits had a p99 of 37 s | 15.4M | 0 | 1.0M answers were unchecked. One edit took 62 s, and held up their queue |
| 3 | fb9a8137 | `--edits 1300 --hot-edits 100 --keys 195k` | 91%, and 14 s | 19.1M | 0 | None |
| 4 | 37b38bd1 | A starved replace, and a kill of all nodes | It took 31 s. Edits had a p99 of 23 s | 18.7M | 0 | None |
| 5 | fb9a8137 | Small files, most of them sent twice in a row | They took up to 49 s | 9.9M | 0 | None |

| Suspect | What it comes to |
|---|---|
| wrong-answers-whose-text-was-lost | Not seen again. The old run had carried 63% of its keys too, with a p99 of 27 s. Where a node would have fallen back, it now refuses. That fallback stays the likely cause |
| starved-replace-ended-wrong | Not seen again. The old harness would have called run 1 `WRONG` for its unanswered edits alone |
| ten-times-run-failed | Run 1 ended in the same way, with a failure, no wrong answer and no figures. Its backlog didn't drain within the three minutes that the benchmark waits. The logs that followed the reason would have pushed it out of any tail |
| wrong-put-down-to-the-harness | Run 5 has the case of the settled edit, which the benchmark's edits now avoid. By reading, a serving node that is left down gave "never became visible", which is now `UNANSWERED`. The early sender was a script of that day, and was not repeated |

## The checker under overload

**lookup-that-did-not-fit** came again, and is the harness's. At 37b38bd1, 13 nodes on four cores left about half of their requests without a reply in time, and I cut that run off. 17 of its lookups didn't fit the model.
They had 19 rows that differed. Each was exactly what an edit had written that was still without an outcome at the cut, so the model lacked it. The 20 other misfits of that record were not traced one by one.
The run over TLS below was overloaded too, but was left to end, and all its lookups fitted.

**check-hosts-failed-twice** did not come again. Each node of `check-hosts` has a host of its own, so by default all 15 take the concurrent collector and the optimizing compiler, however few cores they share.
When I forced those options on 13 nodes on four cores, they needed 181 s to become ready with no load at all, against 66 s without. The compilers had a fifth to a third of a node's time, event loops stood for up to 4.8 s, and calls of 0.5 s timed out.
That is enough for a status without a leader, and for changes that expire unread. With eight cores and the quick options, the leader was found and every table was checked to its end.

## The parts of check-all

All ran with `--seed 1` and capped heaps, and **no promise was broken**. Thirteen processes were too many for four of these cores, so most runs had `--layout combined`, whose three nodes take the options of production.

| Part | Commit | `--kinds`, and other options | `--slowdown` | Faults and steps | Exact lookups |
|---|---|---|---|---|---|
| Disks | 37b38bd1 | `bad_sector`. All three sectors were read | 3 | 3 | 15,047 |
| Disks | fb9a8137 | `disk_error,failing_disk,disk_error_at_start,disk_error_in_election`. Each failed a call | 8 | 4 | 4,975 |
| Healing | 37b38bd1 | `lose_pointer`, of a node with every role | 8 | 10 | 11,447 |
| Stops | 37b38bd1 | `stop,interrupted_stop,stop_under_fault,stop_under_fault` | 8 | 7 | 8,023 |
| Backups | 37b38bd1 | `backup_killed,backup_under_wrong_clock`. The kill came before the backup's file. A recovery followed each | 8 | 4 | 3,232 |
| Erasures | 37b38bd1 | `purge,purge,delete_tenant` | 8 | 3 | 4,615 |
| TLS | fb9a8137 | `replace_serve`, with `--tls --set pointer_leader_feed_rate=0` and the nightly table | 3 | 2 | 18,511 |
| A slow node | fb9a8137 | `slow` | 8 | 3 | 5,153 |
| Folds | fb9a8137 | `kill_in_fold`, with `--only-nightly`. The kills came 0.7 and 1.6 s late, on other nodes, so the aim was mended again | 4 | 2 | 2,129 |
| Folds | e5d7087c | The same. Each kill met the builder 0.1 to 0.2 s into its fold, and another then began it anew | 4 | 3 | 3,038 |
| Hosts | e5d7087c | `bin/check-hosts` with all 17 kinds, on eight cores, with the serial collector and no optimizing compiler | 6 | 17 | 7,238 |
| Zones | edfffc39 | `lose_zone`, with `--layout zones`, whose nine nodes took those quick options too | 8 | 2 | 7,649 |
| Healing | edfffc39 | `lose_pointer`, on the 13 nodes of the default layout, with the quick options | 8 | 7 | 17,045 |
| Double faults | edfffc39 | `restart_in_outage,pointer_alone,heavy_tenant,kill_most,pointers_frozen,beside_lost` | 8 | 9 | 8,126 |
| Streams and ends of uploads | edfffc39 | `fault_in_index,stream_damage_builder,stream_kill_store,stream_new_copy,fault_in_rebase`, with `--only-nightly`. Each met an upload | 4 | 8 | 5,056 |
| Stops | edfffc39 | `damage_pointer`. The checker crashed in the first try, and was mended | 8 | 4 | 2,985 |

The table names the kinds that were made before each run's time was up. The parts for single faults, changes of the stores and S3 were not run. Nor were `lose_store`, `replace_pointer_under_faults`, `pointers_formatted`, `pointers_rolled_back`,
the rolling restarts, and the other faults of streams and backups.

Three things were seen beside the verdicts.

- In the run over TLS, 110 lookups without a token got 503 because no copy answered. Each had waited 2 s or more on starved cores.
- The checker judges `LOOKUPS_GO_ON` and `PLANNED_STOPS` in an addition or a removal only if the node has one role. So it didn't judge those.
- Ratis once logged that it could not rename `raft-meta.conf.tmp`, on a member that had just joined. No node reads that file again. It was not traced further.

## The soak

It ran at 37b38bd1 on four cores, with [the same command](more-than-memory.md#the-soak). All seven nodes had the options of production. The pointer nodes had heaps of 256 MB, so that they would reach their bounds within the hour.
**None of 92.6 million answers was wrong,** no request failed, and the restart and the final checks passed. The hot tables waited for the disk in none of 24 stalls.

`experiments/capacity/echo.c` ran on the same cores throughout. These are medians, with the times from the steady phases.

| From minute | 0 | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|
| Hot median, ms | 1.18 | 1.10 | 1.09 | 0.46 | 0.50 | 0.53 |
| Hot p99 | 15.8 | 14.2 | 14.7 | 1.8 | 2.4 | 2.5 |
| The bare echo's p99 | 10.4 | 12.5 | 11.4 | 1.0 | 2.0 | 2.0 |
| The serving node's heap after collection, MB | 80 | 84 | 86 | 85 | 88 | 90 |
| The tables that it held, MB | 225 | 216 | 216 | 217 | 203 | 203 |

**soak-degrades.** The p99 follows the machine, and not the node's age. Over the 72 steady phases its rank correlation with the echo was 0.94. A drift of 10% would be lost in this noise, so that target still needs a quiet machine.
The heap rose by 10 MB and the held tables fell by 22, neither of which was traced.

**pointer-heap-grows** is no leak. A class histogram of one pointer node was taken every three minutes, from its start.

| Minute | 0 | 6 | 15 | 24 | 34 | 46 | 55 | 67 |
|---|---|---|---|---|---|---|---|---|
| Live MB | 23 | 38 | 57 | 55 | 63 | 55 | 62 | 57 |
| Resident MB | 282 | 329 | 367 | 376 | 380 | 382 | 377 | 383 |
| Thousands of entries in the log | 0 | 13 | 28 | 29 | 46 | 25 | 46 | 33 |
| Thousands of changes | 0 | 23 | 42 | 47 | 48 | 47 | 48 | 45 |

The feed's ring was full after about 20 minutes, and the log was cut every 9 to 12. From minute 24 to 64, each class that gained over 30 KB rose and fell with the log. The default heap has larger bounds, which this run did not reach.

## Stalls

**Edits beside a slow committer.** The checker calls a second slow if 1% of its edits take 100 ms, and sends each edit through a random node, the slow one too. So two faults of 25 s give the 49 slow seconds that were seen.
In the last fault of the run above, edits that entered through the slow node took 300 ms at the median, and 72 of 105 were slow. Through the others they took 13 ms, as before the fault, and 11 of 201 were slow.

**The 10.5 s after a lost zone and a restart** are a time without a majority: one of three voters is lost, and another is starting. Here the same fault cost 12.4 s, and the restart took 11.6 of them. In healing on 13 starved nodes edits stopped for 66 s: one of the two remaining voters was killed before the spare had joined, and took 56 s to resume.
The waits of 1.6 to 2.2 s were on separate machines, and were not repeated.

**The start of 155 s** with 500,000 tables, and lookups that stall after a start, were not repeated. The start of 181 s above shows only that starved cores can do as much.
