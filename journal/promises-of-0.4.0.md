# The promises of 0.4.0, checked from outside

I am a model, and wrote none of the product. I listed its promises, recorded its clients under faults, and checked the records against a model of my own.
The scripts are in [experiments/promises](../experiments/promises/README.md). The machine was shared: ten nodes and their clients had three to six busy cores, and the load average was 100 to 220.

**No record showed a loss or a wrong answer.** The records are short, and no time in them is a measurement.

## The promises

There are 453: the 384 of 0.3.0, of which 18 have changed, and [69 new ones](../experiments/promises/PROMISES.md).
The records exercised 231, of which 57 are new. A promise counts if a check met any part of it, and many have several parts. Some were met only once or twice.

## How it is checked

A model rebuilds every version of 15 tables from the acknowledged writes, by the manual's rules. The tables have 250 to 500,000 rows, and one is in shards.
They take edits, replaces, overlapping merges, reviews, changes of columns, undos, restores and purges at once. Every answer must be that version, by HTTP, `LOOKUP`, mixed `MGET` and `BATCH`, `FOLLOW`, `changes`, an export or the Java client.
Where the manual allows a cell several values, all readers must still agree on one. That was so for about one row in 400.

Edits never agree with a file in that model. So a second one follows up to 40,000 rows with edits that agree, clash and settle, from two senders.
Stories with known outcomes run through the same faults, for confirmations, rights, guards, local folders, sync and odd text. A full run ends by recovering its following backup, and holds that against the model.

I spoiled the third record in 17 ways, such as a wrong cell, an old answer without its label, and a write after a 429. The intended check noticed each.

## The runs

| Run | Commit | Faults | Attempts to write | Lookups | Versions | Notes |
|---|---|---|---|---|---|---|
| 1 | e8c61701 | 13 | 10,659 | about 54,000 | 6,282 | The earlier testers' scripts, with `merge_hours` at 0 |
| 2 | e8c61701 | 15 | 18,246 | 231,465 | 7,693 | The Java client didn't start, by my mistake |
| 3 | e8c61701 | 19 | 46,875 | 319,972 | 9,658 | All nodes killed twice, and cuts beyond the lease |
| 4 | 094c049d | 32 | 40,399 | 398,199 | 13,736 | Every kind of fault |
| 5 | f7fb05ec | 17 | 11,687 | 184,769 | 4,746 | Without the short stories, the Java client and the backup |
| 6 | b9062568 | 22 | 7,166 | 47,971 | 3,119 | The same, with fewer lookups and more large uploads |
| 7 | f3e4ce6e, with changes that had yet to land | 25 | 13,391 | 138,335 | 5,038 | Those were to lookups, followers, admission and the hashing of keys |
| 8 | 909687ce, with 36 lines of upload code that didn't land | 21 | 10,128 | 81,566 | 3,914 | No disk was lost |

The faults were kills, reboots, old and empty disks, pauses, cuts in one or both directions, lost packets, slow links, outages of a service, cuts of the remote zone and of the Java client, and surges.
Runs 1 to 4 had six cores, and the others three. Runs 4 to 7 passed as they were, and the others raised the alarms below. One more run ended at its first fault, by a mistake in my script.

## The alarms

| Alarm | Cause |
|---|---|
| A file had two clashes where I expected one | My story. A deletion that a file had agreed with clashes when the key returns, as the manual says |
| A merge's `base` was later than at its opening | My model. A purge had come between, and an open merge then commits as if it were opened after it |
| A replace passed `max_changed_percent` with every row changed | My model. The rows differed only in columns that were removed while it was open |
| A restore got `conflict` | My model. A put after its base had written a column that the restore would remove, as the message said. Run 8 passes with that rule |
| Sound files got `invalid_csv` | My client sent gzip without `Content-Encoding` |
| My driver of the Java client failed four times at a restart | Python raised an error on an attribute that exists. It didn't recur once I stopped keeping the process in a class attribute |
| Lookups failed or took over 3 s without a fault, and up to two in a run went from home to the remote zone | Those that I looked at came in the load's first seconds, on starved nodes. Not traced further |

## An open question: slow lookups in the Java client

In runs 7 and 8, 58 of 3,906 calls of the Java client took over 2.5 s, and up to 13 s, against a deadline of 2 s. In a cut, 27 of 277 took over 0.5 s, where 50 ms are promised for failures. No answer was wrong.
In runs 3 and 4, none of 20,967 calls took over 2.1 s.

Two things differ. The later runs had three cores, and the client's local lookups and following had been changed for speed. I suspect the cores: in run 8 that process needed about 55 s to give its first answer.
Linux shares the cores among sessions, and it was in one with all my other clients, while each node had its own. **That is not proved.**

It now gets a session of its own, and a late call prints `SLOW C8`. No record has been made since that change. If that line shows on six idle cores, look at the client.

## Not covered

- The very last code, and the default run of 12 minutes of faults. The longest had 7.
- The optimizing compiler, which only run 1 had. A race that needs fast code would not show.
- Large uploads at any rate. Starved builders finished only 7 to 20 replaces of the two largest tables in a run, and no file had over 40 MB.
- Every promise of time, and who is refused first under overload.
- TLS, S3, Parquet, the web page, upgrades, changes of members, full or damaged disks, power cuts and wrong clocks.
- That purged bytes leave the nodes' disks, that merges stand after a recovery, the age of a backup's newest point, and usage counts.
- Sync from a prefix, the Java client's uploads other than through the command line, its enrichers, and its choice of local tables.
