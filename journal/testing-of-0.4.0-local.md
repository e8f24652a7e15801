# Independent testing of following, local tables and `almanac enrich`

I am a model, and wrote none of these features. I had six nodes, two of them serving, and the clients on three cores of a shared machine, so the times below are only signs.
The scripts are in `experiments/try-local`. They drive a real Java client through a TCP proxy that stalls or resets, and judge it by their own model or by HTTP.

## What I found

| Finding | Outcome |
|---|---|
| [`almanac enrich` gave a wrong row for a key that isn't UTF-8, skipped a line with a byte order mark, and kept silent](bugs/enrich-misreads-odd-bytes.md) | Fixed |
| [A revoked token's folder answered for the first 100 ms](bugs/refused-token-answers-from-the-folder.md) | Fixed |
| The manual's `keepLocal(…).join()` blocks through an outage if one file of the folder is damaged, though the other tables could answer | The contract allows it. The example no longer waits |
| `almanac enrich` turns CRLF into LF. Run twice, it repeats its fields, and an earlier `_error` stays beside the new row | Documented |
| Valid JSON past the parser's limits, such as 2,000 levels or digits, passes without rows | It is now counted on standard error |

### Many tenants that don't exist

`strangers.py 60000` gives `almanac enrich` 60,000 events, each of another tenant that doesn't exist. All came out, in 42 s. The client follows a list for each, up to 50,000, and one node held 37,000 of them.
Nodes start new feeds in order of arrival, so another client's `keepLocal` took 1 s, then over 15 s, then 7 s, against 27 ms before. The table that it already had stayed fresh.

I left this open. A cap on empty lists in the client would cost a round trip for each event of a real tenant without tables. Turns among connections at the node are the better cure, and [were built later](lookups-instructions.md#tenants-that-dont-exist).

## What held

| Script | Tried |
|---|---|
| `erasure.py` | Purges of uploaded, edited and replaced rows, a removed column, a drop, a table and a tenant made again, and a revocation. Each with the client connected, stalled and killed. The cells left the folder within 1.7 s, and a dump of the live heap had none |
| `keys.py` | Exact, folded, composite and CIDR keys, 6,000 spellings a table, after a load, after edits and from the folder. `get` and the enricher agreed with HTTP on all |
| `cuts.py` | Edits, replaces and purges under stalls, resets and kills of the client, and a restart of each serving node. 177,000 answers in two runs, 6,400 of them stale: none wrong, going back, or over 5 s old without `stale`. Of 214 failures, four took 52 to 127 ms, all while a build shared the cores |
| `folder.py` | Flipped bits, cut and swapped files, another token, two processes, the lease and a token's expiry across a restart, and growth past the budget and `follow_max_bytes` |
| `recovery.py` | A recovery from an older backup, under running clients and a stopped one. Lost rows and tables left their folders, and a lost `minVersion` got `version_expired` |
| `frames.py` | `FOLLOW` on a bare socket from old, purged, future and malformed versions, and with a token for one table. `changes?rows=true` at 100,000 and 100,001 rows, and after an undo and a restore |
| `lines.py` | Numbers as keys, nested fields, lines of 40 and 70 MiB, hostile tenants' names, a closed pipe and a full disk. No event was lost or changed. The line of 70 MiB ends the run with an error |

Of 49 variants of the example's events, as people and other programs save them, 23 gave the expected output. The others differed as their input did, or passed unchanged with a warning.

My first check of `changes?rows=true` met plain `replace` entries. That is by design: only three earlier files are kept, so the versions before older uploads had expired. With `history_uploads=1000`, the feed rebuilt two tables exactly at the end of each of 38 pages.

## Not tried

A loss of power, TLS, remote zones, the Kafka and Flink stages, and a restart of any node that doesn't serve.
