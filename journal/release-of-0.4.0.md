# Trying release 0.4.0

A model that wrote none of the code followed the changelog and the manual on real processes, with [these scripts](../experiments/releases/README.md). It found no lost write and no wrong answer.
All nodes shared three cores of a busy machine, so no time here says anything about the targets.

## Upgrades from the five released formats

Each old release made seven tables of up to 40 MB, with puts, patches, deletions, a nightly file, odd characters, a dropped table, an open upload and a revoked token. From format 2 on it also made merges and three other kinds of key.
It took a backup. All nodes were then killed under four writers, and the new release's `almanac up` started them. The writers retried under their idempotency keys.

The script compared every row with a model, by an export and by lookups at each serving node. It compared the held edits, and every earlier version of the small tables, and sent the earlier writes again under their keys.
It then restored the dropped table, committed the open upload, and gave each table a nightly file, an undo, a merge, a renamed column and a review. After a second kill it compared again. Last, it verified and recovered the old backup, and checked rows, edits, retries, tokens and the new features there.

| Format | Old release | New build | Nodes | Rows compared | Earlier versions read | Retries | Differences |
|---|---|---|---|---|---|---|---|
| 1 | fdb2d03 | 094c049d5 | 3 | 1.9 million | 357 | 811 | 0 |
| 2 | 473963f | 69a336da5 | 3 | 2.0 million | 539 | 1,029 | 0 |
| 3 | b63df09d | 69a336da5 | 3 | 2.0 million | 785 | 1,508 | 0 |
| 4 | 96c6bcdd | 69a336da5 | 3 | 1.9 million | 310 | 715 | 0 |
| 5 | 2b3bb0e6 | 69a336da5 | 10 | 3.6 million | 324 | 738 | 0 |

The first run of format 1 printed 480 differences, all edits that the cluster had kept and the model had not. The model was wrong. It had been written from the changelog's "An upload no longer overwrites an earlier edit", but the promises of 0.1.0 let a file win only in the rows that it changed.

## Rolling from 0.4.0-preview and back

Both releases speak level 6.

`roll.py` restarts one of three nodes into the new build. Through that node and then through an old one it sends 40 MB files, nightly files and reviews under edits, also to a table in four shards, and approves each review at a node of the other build.
It then rolls forward and back under edits. The old build approves a review that the new one took, and undoes its nightly file.

| Trial | New build | Result |
|---|---|---|
| `roll.py` | 69a336da5 | No difference in 6.5 million rows, after 3,471 writes |
| `roll.py`, now also with the lists of kept merges | 852ddc042 | No difference in 6.6 million rows, after 3,716 writes |
| The checker's `upgrade`, with `--layout combined --slowdown 4` | 67ae04f3a | No promise was broken. Edits stalled once, for 2.2 s |
| The same, on cores that `FrozenFormatsTest` also used | 72f357b4a | **It failed with one `UNANSWERED`,** of 11,740 checks of `PLANNED_STOPS`. Nothing was wrong or lost |

That call was a lookup with a revoked token, by a process with the preview's client and local tables. After 7 s it got `unavailable`, where 401 was due. Two of the 160 such calls took 7.7 and 8.5 s and got 401, and the rest took under 0.4 s.
All three nodes answered over 200 other requests each in those 7 s. So the likely cause is the start of that process on starved cores, but this wasn't shown, and there was no time for a run on calm ones.

## The frozen archive

`0.4.0.zip` was written by 72f357b4a, and all 22 cases of `FrozenFormatsTest` passed with it.
The first attempt stopped at `ShapesTest`, because ed93c681f had split `Fate.encode` into several methods. The bytes are the same, which `EncodingsTest` checks for the new method, so those lines of the frozen listing were edited.

## Programs for 0.3.0

These ran against 69a336da5.

| What | Result |
|---|---|
| The public signatures of the two client jars, by `javap` | None is gone, and no earlier interface has a new abstract method |
| 43 uses of the client, compiled for 0.3.0, with its jar | The output is that of a cluster of 0.3.0, but for dropping a table and deleting a tenant, which get `confirmation_required` as the changelog says |
| The same classes with the new jar | Those two work as well. The source also compiles against the new jar without a warning |
| The Java example and the smoke test of 0.3.0, with the old jar and recompiled; its Node example | They pass, and the examples print the expected bytes |
| The tutorial with the command line of 0.3.0 | Every step works |

One other line differed: `changes` listed two keys of one batch in another order. The manual promises no order within a commit.

## A new user

| Step | Result |
|---|---|
| A fresh clone of 69a336da5, an empty Maven repository, and an older default Java | It built in 171 s. The demo, the README's commands and the tutorial gave what they say, on other ports |
| The page in Chromium: a refused and a good rename, a review across that rename, a removed column, the history and the usage | All work, without a script error |
| The archive of 67ae04f3a, unpacked elsewhere, as four nodes with TLS and zones, each with its own copy of the folder | The status is `ok`, and the README's upload works |
| The main job on that cluster: 10 million rows, 300 tables, 100 edits and 5,000 keys a second | Live in 27 s. None of 458,731 answers was wrong, and all requests were answered. The guards on latency were missed |

An earlier run of that job, on 094c049d5, shared its cores with another cluster and a build. It took 154 s, no edit was acknowledged for about a minute, and 110 requests never got an outcome. None of 1.2 million answers was wrong, and 12,737 could not be checked.
The generator itself was up to 12 s late. The stall was not traced.

## Findings

| Finding | What was done |
|---|---|
| The archive had the README but not `examples/`, so the README's first upload failed there. 67 links of the manual led nowhere | It now has the examples and the pages that the manual links to. `bin/test-clients` uploads from the unpacked archive, which no test ran before |
| The checker's `upgrade` required the next release to raise the level | It also takes one of the same level. To run it from the preview, copy the later `Upgrade.java` there |
| The manual said that `--finish` always closes the way back | It now says that a rise of the level does |
| After a rename, a review's sample rows keep the column's old name, while its lookups have the new one | Left. The page says which version the samples are of |
| With all nodes on 127.0.0.1 but run from copies of the folder, `--dir` of the original says that the cluster isn't running | Left. `--url` works, and clusters on other addresses skip that check |

## Not tried

Separate machines, systemd, a user other than root, Docker, Kubernetes, S3 and backups to it, an upgrade with TLS or zones, and `upgrade_under_faults`. Nor were the sync and the Kafka Streams example of 0.3.0 run, or a client on Java 17 itself.
The old clusters had no shards, rules or expiring edits. The upgrades and the old programs were not repeated on later commits, and nothing here ran on a commit after 852ddc042.
The cluster chooses an upload's builders and committer, and `roll.py` doesn't record which build did that work.
