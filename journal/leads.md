# What became of each lead

These are the leads of the testers of 0.3.0-preview and of its fixes, and the remainders in the project's own records. Models judged each, so the ends are model-labelled.
LEADS and RECORDED are the first two of those lists, and a REPORT is a later tester's. Files named here are in [bugs/](bugs). A row that says "read" was not run.

| Lead | End | What was tried |
|---|---|---|
| testing-after-the-preview: a log with flipped bits vanished | fixed | Ran. saved-record-taken-for-torn.md |
| testing-after-the-preview: `clean` as a trouble after a reboot | within the promises (invariant 13) | Read only. Rounds fail during the outage, and the trouble ends with the next round, at most 30 s later |
| LEADS members: a join that can't commit voids a pledge | fixed | Ran three members in one process. join-that-cannot-commit.md |
| LEADS members: pointer nodes that never ran | fixed | Earlier, 152d24b1. I ran RemovalsTest |
| LEADS members: a spare with a dead disk | fixed | Earlier, fd9f0025, by the earlier fixer's reading. Not run |
| LEADS members: a store node with a dead disk | fixed | Earlier. dead-disk-under-a-live-process.md. Not run again |
| LEADS members: `safe_to_stop` beside a hung follower | fixed | Earlier, but for the first 0.9 s. Not run again |
| LEADS members: a former voter with an old list | fixed | Earlier. former-voter-held-up-a-comeback.md. Not run again |
| LEADS members, and suspects 4: a replaced store node gives purged rows back | open | Ran on real processes: the peers got them, and all were erased 15 s later. returning-store-brings-purged-rows.md |
| LEADS members: two machines with one store folder | fixed | Earlier. twin-store-folders.md. I ran its cluster test |
| LEADS contracts: ProofFolder and RemoveIPC | fixed | Earlier, fd9f0025, for pointer and store nodes. Read only. A serving node's note comes back only at its next start |
| RECORDED three-old-stores | fixed | Ran. Its remainder is open: three-stores-lose-their-last-second.md |
| RECORDED three-empty-stores | fixed | Ran, from 0.1.0 and 0.2.0-preview. three-empty-stores.md |
| RECORDED folder-tags | within the promises (G6) | Read only. The silent node heals as a lost disk. The former folder passes only after `cluster force` has given the later swaps up |
| RECORDED force-without-an-end | within the promises (G6) | Read only. The consent is documented to last an hour |
| RECORDED force-outlives-its-cause | within the promises (G6) | Read only. Each try to join deletes the mark again. A disk that takes no change can't note its end, and it lapses within the hour |
| RECORDED three-voters-shrink-to-two | within the promises (M6, G3) | Read only. A loss takes a forced start from an old disk |
| RECORDED second-group-writes-for-5-s | fixed | Ran the store on SeaweedFS, with no cluster. second-group-writes-for-5-s.md. The lone machine with an old disk stays open, as every-disk-rolled-back |
| RECORDED damaged-form-shields-later-ones | fixed | Ran in the simulation. Its journal file |
| RECORDED damaged-pack-holds-up-erasures | open | Narrowed; ran. Its journal file, and r1-vback-3.md |
| RECORDED damaged-old-form-comes-back | open | Read only. What is left of it is damaged-pack-holds-up-erasures |
| RECORDED passing-read-error-called-a-loss | within the promises (server/README.md: damage after 60 rereads) | Read only |
| RECORDED bad-sector-under-a-partial-write | open | Ran as a unit test. Its journal file |
| RECORDED purge-leaves-keys-and-fingerprints | within the promises (O25's listed exceptions) | Read only |
| RECORDED erasure-misses-its-hour | within the promises (O25's listed exceptions) | Read only |
| RECORDED cold-start-waits-for-a-dead-voter | within the promises (G3, invariant 8) | Read only |
| RECORDED full-store-refuses-its-cure | within the promises (server/README.md: a purge needs room for what it keeps) | Read only |
| RECORDED dropped-table-vouched | within the promises (server/README.md: an unmarked store must hold the map's tables) | Read only. It is a refusal in a cluster with no table |
| RECORDED proof-beyond-its-model | fixed | Both lines now have tests, each seen to fail with its line deleted. The Spin model is unchanged |
| RECORDED starved-pointer-nodes | open | Ran and traced. Its journal file |
| RECORDED cleaner-lists-the-whole-store | open | No fix tried. Its journal file |
| RECORDED full-store-addition-test | fixed | Ran. It now also meets a full node that keeps its proof |
| RECORDED erased-bytes-test | fixed | Ran. The sleep that fitted the cleaner's phase is gone. The other case stays: an erasure that ended beside spared files was a bug |
| core-REPORT leads 1 to 9 | not tried | None is in my code |
| LEADS feeds: past 1,000 rewritten files | fixed | many-merges-expire-versions.md. Run in the simulation |
| LEADS feeds: `Rename.undoing` | fixed | Earlier; its test in `ColumnChangesTest` was run |
| LEADS feeds: `ColumnRules.renamed` | fixed | The same |
| LEADS feeds: `lastWithColumns` | fixed | upload-closed-after-added-columns.md. Simulation |
| LEADS feeds: faults beside the load, dense retries, settling by time | partly tried; no bug found | Ran 428 merges, each sent by eight clients under one key to two builders, while six nodes were killed in turn. Each made one version, and the rows were right. With `settle_hours` at 18 s, an edit settled after 25 s of agreement, and not at once. The feeds' own load was not run beside faults |
| LEADS rights: upload, drop and restore | fixed | Earlier, in room-outside-quotas.md; `HardQuotasTest` run. Trails and rewritten files stay open |
| LEADS rights: an edit token's part | fixed | edit-token-passes-its-limits.md. Only read |
| LEADS rights: an edit token's `on_clash=file` | within the promises | T2 doesn't list it. Only read |
| LEADS rights: `as_edits` past `max_removed_percent` | fixed | edit-token-passes-its-limits.md. Only read |
| LEADS rights: an edit token empties a table | fixed | The same. Only read |
| LEADS rights: a tenant's totals | within the promises | They name no table. Only read |
| LEADS rights: parts' records | fixed | Earlier, by `PartRecords`; records-and-copies-without-a-limit.md. Only read |
| LEADS rights: 16 turns | fixed | edits-expire-late.md. Simulation |
| LEADS upgrade: an accepted commit without an origin | fixed | replace-open-across-the-upgrade.md (`UploadLog.withOrigin`). Only read |
| LEADS upgrade: a merge of 0.2.0 counts as a new file | within the promises | It was one in the release that saved it; the refusal is 409, and a restore works. Only read. The changelog could say so |
| LEADS record 3: a fold's trouble outlasts its cause | not real | It ends after the pause between tries. Simulation: `FoldsTest.troubleOfAFoldEndsOnceNoneIsDue` |
| RECORDED commits-on-lost-files: a lost snapshot | fixed | commits-on-lost-files.md. Simulation |
| RECORDED commits-on-lost-files: a bad block that nobody has met | fixed for replaces, and open for merges and edits | commits-on-lost-files.md. Simulation |
| RECORDED removal-guard-by-sample | within the promises | docs/use/uploads.md states the error. Only read |
| RECORDED clashes-are-estimated | within the promises | openapi.json and routes.md state it. Only read |
| RECORDED restore-unmarks-its-edits | not real | Simulation: `KeptVersionsTest.restoredEditsOfAPatchedRowStillHoldTheirColumn` |
| RECORDED early-upload-brings-its-columns | fixed | Earlier: early-upload-respells-columns.md; its test was run |
| RECORDED audit-lines-twice-or-never | within the promises | Both lines of a frozen builder are true; docs/run/security.md has the other, by RECORDED.md. Only read |
| RECORDED retries-of-tenants | fixed | retries-of-tenants.md. Simulation. The other half is admins-retry-in-the-next-tenant † |
| RECORDED retries-across-the-first-upgrade | within the promises | 0.1.0 stored no key; the changelog says to let uploads end first. Only read |
| RECORDED upload-counts-allows-no-repeat | fixed | Earlier; the checker has no such excuse now. Only read |
| ops-REPORT 4: a merge of 0.2.0 that a replace overtook | within the promises | A base of 0.2.0 can't tell a replace from a restore, so it is refused. Only read |
| core-REPORT 3: a purge's 409 for an abandoned attempt | fixed | purge-refused-for-a-dead-attempt.md; that case (added columns) only read |
| core-REPORT 8: `RowHosts` may choose an unsound builder | fixed | patch-asks-an-unsound-builder.md. Simulation |
| core-REPORT 9: an undo's advice | fixed | undo-advised-options-that-it-lacks.md. Simulation |
| copies 1: a slice measured hot and copied cold | fixed | Earlier, with copies-2. Only read |
| copies 2: `withoutMap` has no floor | fixed | forwarded-lookups-went-back.md. Run on real processes |
| copies 4: a cursor overrides `version` | fixed | cursor-overrides-version.md. Simulation |
| copies 5: `HEAD` of an expired export | not real | Only read: `history.at` runs before `wants` |
| record 2, and "`unavailable` just after load began" | not tried | The likely cause was run and measured: first use of code and links (first-lookup-paid-for-connecting.md). The Java client's part is fixed. Those sightings had raw clients, and were not repeated; a node's first lookups still load code, 0.3 to 0.8 s on busy cores |
| record 4: heavy lookups wait 10 s | fixed | heavy-lookup-waits-for-frozen-holders.md. Simulation |
| record 5: cached rows with shards that move | not real | One throwaway simulation, not kept: 450 lookups of cold shards through three replaces and a drain, with 44,000 cache hits, all of the right file. No real processes |
| suspects 1: 404 after a drop and remake | within the promises | R4 and R7, by the tester's own figures. Only read |
| suspects 5: dormant copies, the shelf, restarts in an outage | fixed | Restarts went back: forwarded-lookups-went-back.md. Then four `restart_in_outage` faults of the checker held. No real run had dormant copies |
| contracts: FreeMemory | fixed | memory-high-ignored.md. Unit test |
| contracts: MappedFile | fixed | released-file-mapped-by-name.md. Unit test |
| testing-after-the-preview, and core-REPORT 7: 507 with one serving disk full | fixed | upload-refused-while-room-is-silent.md. Simulation |
| testing-after-the-preview: hung serving disks give `down` | within the promises | Only read. It is so, with the true reason that no serving node is ready (A12). Beside it, copy-stays-on-a-hung-disk.md and r2-core-3.md are fixed |
| core-REPORT 1: three serving nodes never replace a dead one's copies | within the promises | docs/run/changes.md: "if three others are left". Only read |
| what-each-job-holds | not tried | Read its file only |
| shared-host-misses-scarce-memory | not tried | Read: `scarce` does count only this node's files. Held memory follows the host's free memory, so I expect only slower reads |
| cold-table-held-up-a-shared-client | fixed | Its journal file, and `SlowTableTest` |
| compiler-crash | not tried | No way to replay it is known |
| closing-that-never-ends | not tried | Read its file only; the wait is bounded |
| cut-off-node-refuses | within the promises | R22, and docs/run/shards.md. Only read |
| new-serving-node-gives-503 | partly tried; no bug found | Ran: a node that was just added answered all 2,888 lookups while another was removed. The eightfold overload of the sighting was not tried |
| gaps-in-a-nodes-bounds | within the promises | Its first half: engine/README.md, "Such a node gets no further copy". Only read. The 503s of 120 files were not tried |
| misses-counted-as-rows | fixed | By 4d7e65da; its file was out of date, and is corrected. Ran `batchThatIsForwardedFetchesLongColumnNamesOnce` |
| fixes-without-a-test | not tried | No test was written for the three races |
| stranded-nodes-test | open | As restart-in-an-outage. Read both cases: an answer there can't be told from a wrong one |
| connect: download before the base | fixed | Earlier, sync-read-before-base. Ran its tests |
| connect: one object replaced during its download | fixed | Earlier. Added and ran `objectThatIsReplacedOnItsWayIsReadAgain` |
| connect: a part of 0 bytes | fixed | Earlier. Added and ran `partThatIsCutToNothingBesideItsMarkerIsNotLeftOut`. One that is older than a new marker is a sound empty part |
| connect: signed URL; changed options | fixed; within the promises | Ran the test of sync-resends-the-same-bytes. docs/use/sync.md says that other options make no version |
| connect: a person's `--source` | fixed | Ran. sync-tag-replaced-by-a-person |
| connect: local refusals kept for an hour | fixed | Earlier. Only read: both codes are in `PASSING_REFUSALS`. No test |
| connect, contracts: a spool across pid namespaces | fixed | spool-shared-by-containers. Unit test only |
| connect: headers after a redirect; one feed ends all | fixed | Earlier, sync-redirects. Ran `secretsGoOnlyToTheOriginThatTheSourceNames`; only read the catch in `Feed.pass` |
| connect: a page that is made for each request | open | Ran. sync-never-loads-a-busy-file |
| connect: a folder isn't listed again | fixed | Ran. r1-vsync-3 |
| connect: `--part-size` in the record | fixed | Earlier. Ran `anotherSizeOfPartsMakesNoNewUpload` |
| connect: CutFile's second `open` | not real | Only read. A 401, 403 or changed file after an attempt that may have landed is thrown as unknown, which `send` doesn't catch as a refusal |
| connect: both examples | fixed | Earlier, examples-lose-events, by the last fixer's notes. Not rerun |
| connect: the four gaps in the docs | fixed | Earlier. Read sync.md and uploads.md: all are there |
| contracts: a marker that was never loaded | open | Ran. sync-trusts-the-marker-of-a-half-deleted-export; narrowed, and the rest can't be told |
| public: a `latest` link | fixed | Ran. Also sync-redirect-to-another-query. |
| public: a Delta folder | fixed | Ran. For `upload` too: upload-of-a-delta-folder |
| RECORDED cut-export-looks-whole | within the promises | Only read. O41 covers the shipped configurations, and docs/run/proxies.md demands of others that they pass on an abort. It is real behind one that doesn't. The client could ask for zstd, whose frame shows a cut; not built |
| RECORDED too-small-reads-as-unknown | within the promises | Only read. The 507 is left only for the retry of a settled key at a smaller node, and errors.md says to ask a larger one |
| RECORDED one-of-ten-uploads-failed | fixed | The mend has had a test since 14eae789, `CrewTest.partMovesOnlyOnceWhenEveryBuilderHasTurnedSlow`. Ran it |
| RECORDED retry-matrix-cut-pipe | fixed | Earlier. Only read: the matrix demands the cut pipe's base again. `max_removed_percent` is still not in it |
| journal: merge mode overwrites merges during the watch | within the promises | Only read. docs/promises.md: "For one key, the later merge wins". The unreleased sentence of sync.md said too much, and is corrected |
| journal: a dropped table is remade from an undone file | within the promises | Only read. U45 and Y1: no table has no tag, and sync makes missing tables. sync.md now says so |
| journal: a header's secret in the output | fixed | Earlier. Ran `secretsGoOnlyToTheOriginThatTheSourceNames` |
| journal: a stream's retry called refused | fixed | streams-retry-called-refused. Ran on a fake node |
| journal: `Csv.of(stream)` on a resumed merge | fixed | Ran. stream-refused-on-a-resumed-upload |
| journal: `close()` on Java 17 | fixed | close-leaves-an-export-running. Unit test, on Java 25 only |
| journal: `(3 rows)` at a part's end | fixed | part-that-ends-like-a-report. Unit test |
| journal: an earlier client's `where` | within the promises | Only read. It takes columns `name` and `name:en`, where 96c6bcdd refused the request, so no working program changes. The longest name is the documented reading |
| client-REPORT: 0.2.0's upload rerun by this build | within the promises | Only read. The changelog says to finish those before the upgrade |
| client-REPORT: a file between a save and its Undo | open | Ran. r2-client-5; the page now asks |
| client-REPORT: the old sync beside the new | fixed | Ran both programs. The old one sent a bucket's object once more, over a merge, but not a URL. old-sync-beside-the-new.md |
| client-REPORT: JSON Lines isn't asked about; no second-round question without a preview | within the promises | Only read. No export is JSON Lines, and uploads.md says that a cell as exported is untouched. web.md said too much, and is corrected |
| client-REPORT: a redirect's query | fixed | Ran. sync-redirect-to-another-query |
| LEADS `recover` 1, a skipped step | fixed | `BackupFolderTest` fails without the fix |
| LEADS `recover` 2, a quiet cluster's time | fixed | A step is now written when the time moves. `ContentsTest`; not run on real processes |
| LEADS `recover` 3, and Copier and BucketVault in `contracts` | fixed | `BackupTargetTest`, on SeaweedFS |
| LEADS `recover` 4 | fixed | damaged-table-keeps-purged-rows-in-a-backup |
| LEADS `recover` 5, a purge in an outage | fixed | `Contents.mayHavePurgedSince` assumes one where it can't know. `ContentsTest`; not run on real processes |
| LEADS `recover` 6, orphaned steps | fixed | `BackupFolderTest` fails without the fix |
| LEADS `recover` 7, a follower's lock | within the promises | Run, in `FollowingBackupTest`. The manual gives a follower a folder to itself |
| LEADS `recover` 8, a rotation | not real | A tester ran it, and the follower went on |
| A follower's clock jumps | fixed | follower-clock-deletes-points |
| A rerun of `recover` ignores `--set` | fixed | r1-vback-5 |
| LEADS `public`, nested ranges that share a prefix | within the promises | Read. They get `duplicate_key`, and the manual gives the cure |
| LEADS `public`, `range_prefix` on counts | within the promises | Read. The column is taken for what its user said |
| LEADS `public`, a `timestamp` rule on Parquet | within the promises | Read. X3 wants RFC 3339, which `+00` isn't. The manual now says so |
| RECORDED own-zstd-and-gzip-decoders | not real | `ManyCoresTest` reaches the decoder on real processes, and `ZstdStreamTest` compares it with the library on sound and damaged data |
| RECORDED zstd-bomb-bound, csv-layouts-test | fixed | Read. Both have their first bounds and inputs: see [changed-tests.md](changed-tests.md) |
| A full backup target is never tidied | fixed | full-target-never-tidied.md. Run on real processes |
| ops-REPORT 1, a follower exits | fixed | follower-exits-after-its-first-point.md |
| RECORDED play-until-met, changed-with-the-product, unreviewed-test-changes, expected-failures-turned-round | fixed, but for two checks that stay weaker | Read by an independent model: [the second review](changed-tests.md#a-second-review) |
| RECORDED flaky-tests, two-seeds-under-purges | open | [Two of the fresh seeds](testing-after-the-preview.md#fresh-seeds) failed |
| RECORDED wrong-answers-whose-text-was-lost | not real on today's code; the old cause stays unproved | Ran. Three overloaded runs on four cores, two with the freezes that once made replies go back: 0 wrong of 53.9M checked (4.8M unchecked in the first two, none in the third). journal/suspected-wrong-answers.md has this and all below |
| RECORDED starved-replace-ended-wrong | not real on today's code; harness fixed | Ran. A starved replace of 10M rows and a kill of all nodes: 0 wrong of 18.7M. The harness had called refusals WRONG |
| RECORDED ten-times-run-failed | not real (likely cause) | Ran. A run ended alike, since its backlog outlasted the benchmark's three minutes. The old reason can't be recovered |
| RECORDED wrong-put-down-to-the-harness | not real | Ran the settled-edit case (midnight, 0 wrong of 9.9M). Only read the node left down. The early sender was not tried |
| RECORDED lookup-that-did-not-fit | fixed (harness) | Ran. A cut-off overloaded run gave 17 such lookups; all 19 differing rows were those of edits still open. journal/bugs/findings-that-were-lost.md |
| RECORDED check-hosts-failed-twice | not real (likely cause) | Ran. All 17 kinds passed on eight cores, with the serial collector and C1. By default its 15 nodes take ZGC and C2; 13 such nodes needed 181 s to start on four cores. Not rerun starved |
| RECORDED pointer-heap-grows | not real | Ran. Histograms for 67 minutes with a heap of 256 MB: level at 55 to 64 MB live from minute 24. The default heap's higher bounds were not reached |
| RECORDED soak-degrades | not real, as far as this machine shows | Ran the hour with its checks: 0 wrong of 92.6M. The hot p99 follows a bare echo (rank correlation 0.94). A drift of 10% can't be excluded. Untraced: the serving heap rose 10 MB, and held tables fell 22 |
| RECORDED edits-stall-untraced | within the promises (stalls are targets, which the checker doesn't judge); partly not tried | Ran: the 49 of 60 s come from the checker's clients entering through the slow node itself. The 10.5 s is a time without a majority (12.4 s here, of which the restart took 11.6). The 1.6 to 2.2 s on separate machines were not tried |
| RECORDED restart-stalls-untraced | not tried | Neither 500,000 tables nor the lookups' stall was repeated |
| RECORDED never-checked | partly tried; no bug found | Ran scaled-down parts of check-all (see the journal's table). stop_under_fault, backup_killed, backup_under_wrong_clock and kill_in_fold all met their aim and passed. Not tried: check-all whole, its parts faults, stores, s3 and s3-outages, lose_store, replace_pointer_under_faults, pointers_formatted, pointers_rolled_back, rolling restarts, the other five backup kinds, four stream kinds, Amazon's S3, 24 hours of history, the largest uploads, Docker, Grafana, compressed segments |
| RECORDED ci-runs-other-jvm-options | not real as a bug; the gap in CI stays | Read: bin/test gives the quick options to most of cli and to bench. Ran the soak and the combined checker runs on ZGC and C2, with no finding. The narrow table for forwarded lookups was not tried |
| LEADS rights: rights-4 at a committer or serving node | not real | Ran on heaps of 256 MB: 40 tables of 10,000 puts replaced at once by a row of 500 columns, then one of 600,000. Every node lived. Millions were not tried |
| LEADS rights: zstd memory of exports | fixed | export-compressors-uncharged.md. Ran |
| LEADS upgrade: old row files on a small heap | not real | Ran: six tables of 100 MB from 0.2.0, taken over by a serving node of 256 MB. The threads that repack are bounded by the heap. A nearly full disk was not tried |
| core-REPORT 2: uploads wait at a builder that is cut off | not real | Ran twice, with a cut that was never mended. Uploads at that builder got 503 within 4 to 14 s, and their retries went to the other. All had ended after 10 s; on starved cores after 117 s |
| copies 3, suspects 2: two bases share cached rows | not real | Only read. A base's keyed files are always written as a whole set, and each open set of row files has an id of its own |
| TwinsTest seed 7200156 | fixed | empty-partitions-multiplied.md. Ran |
| promisesHoldWhereFeedsMeet seed 7100216 | fixed | purge-repeated-its-rounds.md. Ran |
| `up` after a killed `recover` | fixed | up-after-a-killed-recovery.md. Run |
| A follower deletes an unreadable rescue | fixed | follower-deletes-anothers-rescue.md. Run |
| A `cluster restart` that ends two removals | fixed | second-removal-brings-a-seed-back.md. Run |
| A store node that is cut off from the pointer service counts for `safe_to_stop` | within the promises | O17. Run: with it cut off and another stopped, 20 edits, uploads and exports each succeeded over a minute, and the stopped one became ready again |
| A bucket that refuses every put | open | full-bucket-is-never-tidied.md. Run |
| ops-REPORT 2: a lost fork's steps | fixed | lost-fork-named-in-part.md. Run |
| ops-REPORT 3: old refusals get another refusal | not real as a fault of the upgrade | Run: 0.2.0-preview's own retry gets the same 409, and a refusal by 0.3.0-preview stays 400 after the upgrade. Nothing was saved. 0.1.0's part, recoveries and cursors were not run again |
| ops-REPORT 5: a long stop | fixed | long-stop-keeps-purged-rows.md. Run, with a point that was dated back |
| ops-REPORT 6: no room for a recovery's note | fixed | no-room-for-a-recoverys-note.md. Run |
| ops-REPORT 6: two targets with one age | within the promises | Run: one follower does hide another's stop. The metric is defined as the age of the latest backup. The manual now says how to check a second target |
| ops-REPORT 7: the old release's points | fixed | follower-deletes-the-way-back.md. Run |
| An `AUTH` without arguments keeps the token | fixed | malformed-auth-keeps-the-token.md. Run |
| A cursor of the tables is taken with `dropped=true` | fixed | cursor-of-a-sibling-listing.md. Run |
| Pages reach 9.6 MiB | fixed | pages-outgrow-their-size.md. Shown on real processes; the fix only in the simulation |
| LEADS rights: `/v1/in-hand` isn't shed | not real | Run on three nodes, one frozen: beside 4,500 patient askers, and 1,000 that gave up after 0.2 s, another tenant's edits took up to 0.2 s, and all nodes lived |
| A small upload beside 4,500 long polls | not real | Run: 16 of 16 were saved, the first in 2.4 s and the others within 0.7 s |
| LEADS upgrade: first members after an interrupted change | within the promises | The changelog asks to let changes end first. Run from 0.2.0: after a killed `add`, all rows were there and the verdict was `ok`. After a killed `remove` whose node stayed stopped, the cluster stayed unready, and the status named that node and `--lost`. That cure, and two pointer nodes, were not run |
| hedging-collapse | not real, as far as one run shows | Run: four shards on three full cores, from a cold start, gave 7.9 million rows and no 503. An unsplit table in the same overload gave 503 for 0.16% of lookups, with batches of up to 2.5 s. That is not traced |
| RECORDED bug-scripts-unsure: reads-13, backup-1, grow-1, leads-2 | not real | Run: mended copies of all four are RIGHT |
| Third ops-REPORT 1 and 2: a restart or a rotation of the secret skips a replaced node | within the promises | Ran, with that node in a folder of its own. Both commands name it and say what to give it. Back with the old secret, it refused lookups and said why, the verdict was `degraded`, and the new file mended it. Back with old settings, it ran on them and the verdict was `ok`: only its `digest` differs. The manual has the operator edit the file on every machine |
| Third ops-REPORT 4: the serving nodes' trash | fixed | The same class as small-file-stays-in-the-trash.md. Only read |
| Third ops-REPORT 3: `join` at a node that missed a rotation | fixed | Ran. join-takes-a-replaced-admin-token.md. A new folder still gets the settings of the node that is asked |
| Third ops-REPORT 5: a `Restarting` record that stays | within the promises (O14) | Ran. After an interrupted restart, a table kept its lent second copy. `cluster restart --changed`, which is how to finish one, took it back within 2 s. Nothing takes it back unasked, and the verdict doesn't name it |
| Third ops-REPORT 6: unready nodes restarted unasked | fixed | Ran: lookups failed at every node for 5 s. restart-stops-an-unready-holder.md. An unready node without loaded copies is still restarted at once, which costs no copy |
| RECORDED ratis-transport-and-reflection | not real | No fault showed. Read Appender, SyncedAppends and RatisTimers; a missing field fails every start of Ratis, and so the tests. Ran the pointer tests under stalls of up to 12 s, and the checker with six faults on real processes. Loaded upgrades from four builds were run by a tester, and held |
| A name that never became a table is forgotten one history after its dry run, but a moved copy of those rows can stay for up to another. A purge then gets 404 | fixed | It was real: [expired-dry-run-outlasts-its-purge](bugs/expired-dry-run-outlasts-its-purge.md) |
| After a forced start onto an older map, a returning store node drops deleted objects which that map names | fixed | Shown on real processes: forced-start-drops-the-last-replica.md |
| Lookups time out in a recorder's first seconds, with no fault | partly tried; no bug found | Seen in three sets of runs on crowded cores, and never traced. One run of three new nodes on two cores answered its first 1,829 lookups within 0.2 s. That was 8 readers over HTTP, far less than a recorder's load |
| A damaged rescue with a name of the older form is never deleted. | not tried | A tester read it. No release wrote such a rescue |
| `OwedDeletions.page` is quadratic | fixed | Read, not measured. A page now begins at an offset in the file |
| A node with a replaced admin token and no map refuses tenants' lookups too | fixed | Ran. old-admin-token-stops-forwarding.md |
| public: `Content-Encoding` over a `.gz` | within the promises | Ran, with a server that ignores `Accept-Encoding: identity`. One layer of gzip loads. Two layers, or deflate, fail the pass and store nothing. The message for deflate names another cause |
| client-REPORT: failed lookups beside a frozen node | partly tried; no bug found | Ran three nodes with every role, one frozen for 15 s, beside 19 uploads. All 5,115 lookups over plain HTTP at the other two were answered, within 0.2 s. The Java client and shards were not tried |
| RECORDED second-save-misses-its-clash | open | Ran on 0.2.0 and this build. old-note-misses-its-clash |
| r3 client-REPORT: a failed sync pass takes a later base | open | A test shows it. failed-pass-loses-its-base |
| r3 client-REPORT: Cancel during "Changing rows back" | fixed | cancel-that-stopped-nothing.md |
| r3 client-REPORT: a save ends a deadline unsaid if no builder answers | within the promises | Only read. docs/use/edits.md: "Any later edit of the key cancels that" |
| r4 core-REPORT: a patch that blanks a cell ends if an odd file lacks that column | within the promises | Seen once. The API says that an empty cell never keeps an upload from removing its column |
| r4 core-REPORT: an open merge goes by the names at its commit after a swap of columns | within the promises | Seen. The tests of columns intend it |
| r4 core-REPORT: three lookups with a future token got `unavailable` in a new cluster's first seconds | tried; not shown | Ran 1,678 such lookups at five serving nodes, in the 10 s after a new cluster's first upload. All got `version_not_reached`. A cold node on crowded cores does give `unavailable`: see reads-16 below |
| r4 client-REPORT: `Outcome.ofRetry` says `Refused` for a committed `Csv.ofOutput` whose rerun prints other bytes | fixed | Ran. changed-rerun-called-refused.md |
| `almanac_erasure_pending_tables` is still 0 for 1.5 s after a purge | within the promises | Seen twice. Gauges are sampled every 2 s, and docs/run/erasing.md now says so |
| r4-vstore-2: the cleaner may delete an unreadable pack that holds the snapshot of a kept version | fixed | It was real, and the sweep lost more. Shown on real processes: r4-vstore-2.md |
| A failed recovery is run again from another fork | fixed | recovery-rerun-from-another-fork.md |
| A recovered builder inherits the mark of a failed disk | not real | Ran with a planted mark. A builder sets its own every 250 ms |
| Backups of 0.2.0 and its preview keep the ids of retired nodes, which the recovered cluster then can't add | within the promises | Ran, from 0.2.0, which retires only pointer nodes. `cluster add` passed over the retired `pointer-2`, and added `pointer-3` |
| A table that was only merged into shows a `last_replace` after a recovery | fixed | Ran. recovery-invented-a-last-replace.md |
| reads-16 printed WRONG once: 19 reads failed at a restarted serving node, after 2.2 s | real on crowded cores; no fix tried | Ran. On four cores that the whole cluster shared, five restarts gave no failure and at most 0.6 s. With 12 busy processes that each got a node's share of those cores, 31 reads failed after 2.2 to 2.5 s, with the same message. All were in the first batches, and the next batches took 1.9 and 0.8 s. A running node took 0.3 s. With 32 such processes, 63 failed. The port opens once the copies are loaded, and a forwarded lookup ends after 2 s (R3). The time probably goes on first use of code and links, as in first-lookup-paid-for-connecting.md; no stacks were sampled |
| reads-1 printed UNSURE | the harness | Its copies must take 2.6 s to load, and took 1.9 s, and 2.4 s in a rerun. With 18 million rows for its 6, they took 5.1 s, and none of 757 lookups failed: RIGHT |
| members-6 printed UNSURE | the harness | It waits 25 s for all tables, which ran out at a load of 280. Its next look could read all 20, and it prints UNSURE for an empty list of failures. The rerun printed RIGHT |
| Both examples turn bytes that aren't UTF-8 into U+FFFD | real; no fix tried | A tester saw it once. JSON Lines are UTF-8, but other lines are meant to pass as they are |
| A `--from` rerun after a lost reply commits again if its rows come in another order | not tried | A tester read it |
| An interrupted `Csv.ofOutput` call, or TERM to the command line alone, leaves a silent command running | not tried | A tester saw it once. Nothing was committed |
| A restart resets a store node's eight minutes until a wipe, so frequent restarts may keep purged bytes | not tried | A tester read it |
| After 100 cold starts, `--keep` may no longer delete earlier backups | not tried | A tester read it |
| A recovery into a folder from `cluster init` doesn't mention settings that differ | not tried | A tester read it |
| Wrong file, patch, a merge that removes the row, undo: the row keeps the undone file's other cells | fixed | audit-5.md |
| After both builders' disks were full, the cluster took 62 s to be ready | not tried | A tester saw it once. A2 allows 3 minutes |
| `ofRetry` around three calls of an upload in parts gives `Refused` for a committed one | not settled | A tester saw it on every rerun. It is meant for one write |
| A table that 0.2.0 replaced loses its `last_replace` at its first merge after the upgrade | not tried | A tester read it |
| A marked prefix with only an empty gzip part and a README.txt made a new table of the README's lines | not settled | A tester saw it once |
| Sync's refusal of a cut gzip names a part's number, and no file | not tried | A tester saw it once |
| A first start that crashes with only some store folders enrolled skips the search for files at the next | not tried | A fixer read it |
| `check-all`: a serving node refuses lookups as removed, up to 2 s before its removal ends, and without `stopping` | not settled | Seen in [the one whole run](testing-after-the-preview.md), where it broke `LOOKUPS_GO_ON`. No other node refused |

## From the speed work after 0.4.0

Models found these.

- **A story that was too long, and not endless.** `promisesHoldUnderPurges` drew the heaviest story for its seed 0: five fast editors for 21 s, with tiny files. It ended after 10.5 million events, just over the bound that stops endless scripts.
  With that length and those editors, a787ab65 takes 6.0 million and b295d8ac 7.4, each on another schedule. So the bound is now 30 million. Every endless script still fails, as another model checked. Whether the rise from 6.0 is more than chance is not known.
- **A refusal that the model doesn't expect.** At b295d8ac, `SimulationTest#promisesHoldWhileColumnsChange -Dseeds=2` fails with "nothing justifies CONFLICT". The model was wrong. The dry run was opened before the table was made, and lacked a column that was then removed and brought back. The product refuses that, since the file would empty the column. The model knew only the columns that were there at the opening. `MergeOmissionsTest.norDoesOneThatWasOpenedBeforeTheTableWasMade` has the case.
- The page's ETag seems not to cover held edits or an expiry, so its undo might take back a colleague's edit to the same value.
- Ratis caps a follower's commit index at its flushed index, but that may stay too high until a queued truncation ends. The cleaner's wait for all voters rests on it.
