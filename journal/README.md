# Journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses. [bugs/](bugs) has one file for each bug.

## The table and its writes

- [An own table format, beside stock Iceberg](own-format.md)
- [How an upload and edits meet](rebase-rules.md)
- [Entries hold places, and notes hold the rest](rule-for-earlier-edits.md)
- [An agreement belongs to its sender](agreement-senders.md)
- [Merges stand against older files](standing-merges.md)
- [Files whose age or origin the cluster can know](known-files.md)
- [Expiring edits as fast as they arrive](expiry-rate.md)
- [One pack for many tables, beside an object for each commit](packs.md)
- [Where an edit's time goes](edit-path.md)
- [What an edit costs, and what was done about it](edit-cost.md)
- [The edits' tail, their peak, and why half the CPU is out of reach](edit-tail.md)
- [Spacing the rounds of commits](spaced-rounds.md)
- [The steady load, measured beside 0.2.0](steady-load.md)
- [The peak of edits on one table, hop by hop](peak-edits.md)
- [Why edits stall in the main job](edit-stalls.md)
- [A committer on several threads, with less to collect](committer-threads.md)
- [The mixed load, and ten times the load](ten-times-the-load.md)
- [Huge pages for the heaps](huge-heaps.md)
- [Many edits in one request](many-edits.md)
- [A patch reads its row before its table's turn](rows-before-the-turn.md)
- [Edits of 16 KB rows](wide-edits.md)
- [Raft's messages on plain sockets, and a follower that rests](raft-transport.md)
- [What the history keeps, and what a bucket is asked](history-bytes.md)
- [Kinds of key](kinds-of-key.md)
- [Columns with ids](column-ids.md)
- [A record of what merges went without](merge-omissions.md)
- [Old files and new names](old-files-and-new-names.md)
- [Which runs to merge](compaction.md)
- [Deleting objects safely](cleaning.md)
- [Reused memory and its owners](reused-memory.md)
- [Memory that rose through the soak](memory.md)
- [Own workflows, beside Temporal](own-workflows.md)
- [Layers, and the seams for the work after 0.2.0](layers.md)
- [A key is honoured before anything else](late-retries.md)

## Uploads

- [Where the main job's time goes, on one machine](where-the-time-goes.md) and [on many](where-the-time-goes-on-many-machines.md), with [its tails there](tails-on-many-machines.md) and [its limits after the fixes](limits-after-the-fixes.md)
- [The replace under load: bulk work runs no wider than its bottleneck](first-main-job.md)
- [Row files: saving and spreading an upload while it arrives](row-files.md)
- [Fewer cycles for a row](cheaper-rows.md)
- [Hashing keys while rows arrive](index-while-rows-arrive.md)
- [Copies that answer from packed blocks](blocks.md)
- [Tracing the main job](main-job.md)
- [The main job: fewer hand-offs, and a cheaper index](main-job-cpu.md)
- [What users really send](senders.md)
- [The main job: fresh memory and cold code](main-job-cold.md)
- [The main job in turn with 0.2.0](main-job-runs.md)
- [Shards: the file's side](shards.md)
- [Shards: lookups, and the rule of `auto`](shard-lookups.md)
- [Making a table's past cheap](aged-tables.md)
- [Differences: a replace that costs what it changes](differences.md)
- [Comparing a nightly file at the holders](comparing-at-holders.md)
- [Folds: rewriting a file in the background](folds.md)
- [Merges, and exports that come back as edits](merges.md)
- [Merges beside other uploads, and late undos](feeds.md)
- [Rules, the guard against removals, a feed's figures, and added columns](feed-guards.md)
- [Authors, and edits that expire](entry-tags.md)
- [An upload in many small parts](small-parts.md)
- [One commit step and one uploader](one-way-to-upload.md)
- [Reviewing a replace before it is live](reviews.md)
- [Many builders for one upload](many-builders.md)
- [Midnight: short uploads pass long ones](midnight.md)
- [One replace on the whole cluster, traced](whole-cluster.md)
- [What still waited on the whole cluster](cluster-waits.md)
- [The whole cluster beside its limits](cluster-limits.md)
- [Reruns: one key and one outcome for all runs of a command](reruns.md)
- [A digest of pieces](digest.md)
- [From the socket to the parser, in each format](intake.md)
- [A builder without garbage, and the socket that then bounds it](reused-arrays.md)
- [Packing rows in the cache](packing-in-the-cache.md)
- [Keeping bulk work off the cores of lookups and edits](bulk-cores.md)
- [Indexing while rows arrive, built and dropped](index-drafts.md)
- [A flat profile: what is left in the main job's data path](flat-profile.md)
- [Replacing aged and merged tables, and nightly files](aged-merged-and-nightly.md)
- [A real night on one machine](real-night.md)
- [Tables with a past, at full size](past-at-full-size.md)
- [One gzip member on many cores](gzip.md)
- [One zstd frame on many cores](zstd.md)
- [Parsing and packing in fewer instructions, and each format by each way](parsing-and-packing.md)
- [The storm: one swap for a small upload, and heaps that are touched first](small-uploads.md)
- [S3 under the load](s3.md)
- [An edit on a bucket waits for one call](bucket-in-one-call.md)
- [Shipping a table: finished files, compressed where they cross a network](shipping.md)
- [Making the uploader's link count](uploaders-link.md)
- [Packing without matches](quick-packing.md), which lost
- [Parsing CSV: a byte scanner, cut by reading quotes backward](csv-parser.md)
- [Files in doubt: judge the top, rewrite the rest](doubtful-files.md)
- [Parquet and JSON Lines](parquet.md)
- [Sorting uploads: indexed runs under one memory budget](upload-sort.md)
- [Uploads that kill builders, and builders that fail uploads](failing-builders.md)

## Copies and lookups

- [Whole-table copies, beside sharded ones](whole-table-copies.md)
- [Copies pull commits; committers don't push them](push-or-pull.md)
- [A copy's store: mapped hash files, beside RocksDB](copy-store.md)
- [Checking every read](bucket-checks.md)
- [Starting a serving node with 100,000 tables](first-loads.md)
- [Where copies go](placement.md)
- [Staying in the zone, and remote zones](remote-zones.md)
- [Scaling out: the bottlenecks in the order met](scale.md)
- [A serving node follows only its own tables](shares.md)
- [Spreading a table to 20 copies](spread.md)
- [The HTTP and RESP layer](http-and-resp.md)
- [A lookup's cost](lookup-cost.md)
- [Lookups that mix thousands of tables](mixed-lookups.md)
- [What stands between a mixed lookup and its target](lookups-floor.md)
- [A key's instructions](lookups-instructions.md)
- [What a commit costs a serving node](following-packs.md)
- [Following tables](following.md), and [local tables in the client](local-tables.md)
- [The enricher](enricher.md)
- [Kafka Streams and Flink through faults](pipelines-through-faults.md)
- [Lookups from packed rows, and what edits still cost](lookups-from-packed-rows.md)
- [More than memory: busy tables are held, and the others read from the disk](more-than-memory.md)
- [Missing tables](missing-tables.md)
- [The client: getting round a node that is dead, frozen or behind](client.md)
- [The client's batches, windows and queues](client-batches.md)
- [The client in other people's programs](client-life.md)
- [Errors in the client's threads](errors-in-the-client.md)
- [Clients that send exactly what they were given](exact-clients.md)

## The store

- [Small objects share log files](store-small-objects.md)
- [Bulk writes are synced in slices](store-bulk-writes.md)
- [Repair follows each peer's arrivals](store-repair.md)
- [Changing the list of stores](store-lists.md)

## The pointer service

- [The pointer service: Ratis beside etcd](pointer-ratis-or-etcd.md)
- [Restarting a Raft member whose disk may be old](pointer-recovery.md)
- [Latency of swaps and of the feed](pointer-latency.md)
- [Failover in two seconds, and the cold start](failover.md)
- [A pointer member that is alive and does nothing](pointer-progress.md)

## Running it

- [Backup, and the versions after a recovery](backup-and-recovery.md)
- [Which backup is the newest, and whose it is](backup-lineage.md)
- [Backups: parts, and names that are used once](backup-names.md)
- [Versions after a forced start](forced-jump.md)
- [Tying data to its cluster and its history](identity.md)
- [Revoking a token](revocation.md)
- [A lease for tenants' tokens, and what a revocation reaches](token-lease.md)
- [Tokens with tables, an expiry and two more levels](rights.md)
- [One admission for overload](one-admission.md)
- [Waiting holds no place](waiting-holds-no-place.md)
- [Why surges missed their targets](surges.md)
- [Lookups over HTTP in a surge](http-surges.md)
- [Counting what tenants and tables use](usage.md)
- [Finding rows, and following a table by its export](finding.md)
- [Keeping tables current from sources](sync.md)
- [Which files are one export](folders.md)
- [Asking about a file in place of guessing](asking-about-files.md)
- [What the rerun of a command or a pipe is](reruns-of-commands.md)
- [Erasing a table's bytes within an hour](erasure.md)
- [Damage that holds up an erasure](erasure-obstacles.md)
- [Keys in paths, and cells in spreadsheets](keys-in-paths.md)
- [Failures that nobody sees](troubles.md)
- [Adding and removing nodes](changing-nodes.md)
- [Planned stops, and changing the pointer nodes under load](planned-changes.md)
- [Members in the map, and replacing lost nodes](members.md)
- [Proof that a disk isn't old](proof.md)
- [Answering after a restart in an outage](restart-in-outage.md)
- [Going on after a forced start](forced-start.md)
- [Slow is a fault, and starting without a map](slow-nodes.md)
- [Outages that fed themselves](outages.md)
- [Starting sooner](start-up.md)
- [Where the time of a blackout goes](blackout.md)
- [What a serving node does after a power cut](power-cut.md)
- [Upgrading one node at a time](levels.md)
- [Quiet nodes](quiet-nodes.md)
- [A backup that follows](following-backup.md)
- [Upgrading loaded clusters](upgrades.md)
- [Nodes that come back at new addresses](new-addresses.md)
- [Zones, and stopping behind a balancer](zones.md)
- [TLS](tls.md)
- [Fairness between tenants](fairness.md)
- [One budget for a node's work](admission.md)
- [The command line: builds, processes and uploads in parts](command-line.md)
- [Dormant copies, and a smaller mirror](dormant-copies.md)
- [Many tables, without going over them](many-tables.md)
- [The web page](web-page.md)
- [The page's store and its renderer](page-renderer.md)
- [How the page knows that a name still means its column](page-names.md)

## Checking it

- [A test for crosstalk](crosstalk.md)
- [The seeded simulation](simulation.md), and [which fixed bugs it notices when they are put back](planted-bugs.md)
- [Twins](twins.md)
- [Bugs that the simulation and its tests found](bugs.md), and [an independent check before 0.3.0](checks-before-0-3-0.md)
- [Independent testing of 0.3.0-preview, and of its fixes](testing-after-the-preview.md), and [what became of each lead](leads.md)
- Independent testing for 0.4.0: [upgrades](testing-of-0.4.0-upgrades.md), [merges and agreements](testing-of-0.4.0-rules.md), [files and sources](testing-of-0.4.0-inputs.md), [tokens and forced starts](testing-of-0.4.0-rights.md), [backups and erasure](testing-of-0.4.0-vault.md), [the changed tests](changed-tests-0.4.0.md), [the fault runs](testing-of-0.4.0-faults.md), [lookups and usage](testing-of-0.4.0-lookups.md), and [edits, deadlines and uploads](testing-of-0.4.0-edits.md)
- The same for 0.4.0-preview: [columns and reviews](testing-of-0.4.0-columns.md), [local tables](testing-of-0.4.0-local.md), [zones](testing-of-0.4.0-zones.md) and [upgrades](testing-of-0.4.0-upgrades.md)
- For 0.4.0: [the promises, checked from outside](promises-of-0.4.0.md), [upgrades and a new user's steps](release-of-0.4.0.md), [fresh seeds of the columns' story](seeds-of-columns.md), and [a review of the last changes](review-of-0.4.0.md)
- [The last fault runs before 0.4.0](last-checks-of-0.4.0.md), and [the parts of `bin/check-all` afterwards](parts-of-check-all.md)
- [How the models judge standing merges](standing-merges-models.md)
- [Runs that had called answers wrong, repeated](suspected-wrong-answers.md)
- [The black-box checker](checker.md)
- [One reference model for the rule for earlier edits](reference-model.md)
- [Do the adapters keep the ports' contracts?](adapter-review.md)
- [Does the code match its libraries?](library-review.md)
- [A review of the code's design](design-review.md)
- [The benchmark's generator and model](benchmarks.md)
- [What the fixes cost the main job](cost-of-the-fixes.md)
- [Making CI use a large machine](ci-time.md)
- [Finding the tests that would have failed next](steady-tests.md)

## Past runs, and the manual

- [On one machine](runs-on-one-machine.md), [on many](runs-on-many-machines.md) and [under faults](runs-under-faults.md), up to 0.2.0
- [The figures of 0.3.0 and its previews](runs-of-0.3.0.md)
- [The main job on the way to 0.4.0](runs-of-0.4.0.md)
- [The first fixes after 0.4.0: their testing, costs and leads](first-fixes-after-0.4.0.md) and [the second](second-fixes-after-0.4.0.md)
- [The main job after the later fixes, and with 1,000 followers](main-job-after-the-fixes.md)
- [A short manual, and a generated reference](manual.md), and [where that of 0.4.0 contradicted itself](contradictions-of-0.4.0.md)
