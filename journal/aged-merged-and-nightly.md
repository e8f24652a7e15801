# Replaces of aged, merged and nightly tables

I am a model. This follows [the table of the other cases](where-the-time-goes.md#the-other-cases-at-full-size), which all missed their targets by a factor of two.
Unless a figure says otherwise, it is from a machine that eight of us shared, at a load average of 100 to 170. Most are therefore processor times. "Old" is 0.4.0-preview.

**The edits' stall in a node's first nightly file is ended, at a small size. I have no figure at full size, and the gains are too small to meet the three targets for time.**

## The committer's last round

A round of 14 to 31 keys took 160 to 200 ms, and the table's edits waited for it.

**My first guess was wrong.** A layer's small files are read one after another, and I took that for the cause. But a nightly difference has no small files. My second guess was that zstd's native library was loaded then, and a node loads it at its start.

A small run showed the stall only in a cluster's first difference. A profile of that second had `ZstdBinding.<clinit>`: on Java 22 and later, the library links all its native calls at the first one. Alone, that takes 272 ms of processor time, and a second call 0.4.
A difference is stored compressed, so the committer paid this on the event loop that reads the store for all tables. The builder, the store node and each copy paid it too, one after another, after the last byte.

| Option | Verdict |
|---|---|
| Link before the node is ready | It would add a quarter of a second to every start |
| Link among the other rehearsals | Those run only with eight idle cores and a heap of 4 GB |
| **Link on a background thread, once the node is up** | Chosen. Nodes that only keep the pointer skip it |

These runs took turns, with `bench replace --rows 500k --wide-columns 15 --changed 0.02 --shuffled --serving 1` and 110 edits a second on ten busy cores. The new build has the changes below too, which this case doesn't use, and some by others.

| | Old | New |
|---|---|---|
| The committer's last round, ms | 200, 244, 189 | Not logged, so under 100 |
| Edits visible, p99 of the worst window, ms | 169, 213, 128 | 36, 44, 45 |
| The longest edit, ms | 244, 319, 237 | 120, 98, 105 |
| Last byte to live, s | 3.3, 4.1, 4.0 | 2.7, 2.7, 2.3 |

No test pins this, since only a time would show it.

## Held edits and standing merges

`experiments/histories/one-node.py` keeps a node with three tables of 12M rows: a plain one, one with a million edits and one with a million merged keys. Each build starts from a copy of it. Old and new gave the same counts in every reply, and exports with the same digests.

| Change | Why | Gain alone |
|---|---|---|
| The rule makes no garbage | Escape analysis is off on this Java, so each `Decoder` and lambda was an object. In a table's first replace, each put also built a list of senders through a stream | The first replace took 2.35 CPU s, where it had taken 3.37 and 3.21. **Later ones gained nothing that the noise let through**: 1.83 to 1.93 against 1.77 to 2.21. Each figure includes a practice of as many keys |
| The builder practises on a quarter of the merged keys while the file arrives, and on about a million at most | Several threads in code that is still being profiled slow each other: the first pass took 5.6 CPU s on five threads, and a warm one 1.1 | The first pass took 1.5 s in place of 2.4 on four cores, and 0.64 in place of 1.70 on ten. That includes the linking of zstd, and on ten cores the next row too |
| Merged rows are listed from their bytes, stamps are read in place, and a keyed file's records are gathered in chunks | A growing array was 13% of the profile, and the list 16% | A warm replace takes 1.15 to 1.2 CPU s for the pass and its practice, as it did for the pass alone. So a key costs about a fifth less |
| A round checks only the words of a filter that its keys read | A later round of 293 keys checked all the filters of the notes, in cold code: 724 ms of processor time, and 264 ms in all | That work fell below 50 ms, and no later round took 100 ms. One run each |

The practice costs a builder that is warm already about a second of one core for each large file.

### Where a held edit's time goes

This is the first replace of 40M rows with 6M edits, on one copy. A key took 1.4 µs on those busy cores, and 0.9 in the smaller table on calmer ones.

| | Share | The least, ns |
|---|---|---|
| The previous row and the new one | 44% | 200: four cache misses that overlap, four checks, and two rows to unpack |
| The rule and its notes | 42% | 100 |
| The walk | 10% | 60 |

The least figures are estimates. The lookups already go in passes of 128 keys, and no method has over 6% of the samples.

### Not built

| Idea | Why not |
|---|---|
| Read all edits and their previous rows while the file arrives | It [was tried](aged-tables.md#the-trace). The sender needs the same cores, and each holder's heap grows by a gigabyte |
| Walk the stamps and find the merged rows while the file arrives | By the profile that is a fifth of a warm pass, or 0.1 to 0.3 s at full size, for about 500 MB of heap |
| Leave the previous row out where a clash is presumed | The rule needs it to tell whether the presumption applies |
| Rehearse a comparison when a serving node starts | It would show the lookups' code a second kind of source, and I had no calm machine to measure what that costs them |
| Larger HTTP/2 frames for comparisons | Sending and receiving them cost about 0.7 CPU s for each gigabyte of wide rows. The setting would hold for every client |

## What stands in the way

- **Held edits.** At 0.9 µs a key, 26M edits need 23 CPU s after the index. The target leaves 1.25 s on about 16 cores. A key would have to cost less than it does on one calm thread, or the counts would have to come after the commit.
- **Nightly files.** With four serving nodes on ten cores, their compilers took three times as much as their comparisons, on the first night and on the second. The builder's parsers queued behind both.
- **Why sending is slower** beside held edits or merges, I did not find. It is not their compaction: with 6M edits that had ended 8 s before the replace, and the first file was sent no slower than the second.
- The top of the hour was not run.

## At full size

My first attempt on a calm machine of 32 cores gave no figure. I had allowed a run 190 s, and printed only at its end. The set-up of 26M edits alone needs about 140 s, to judge by a smaller one. The nodes of the runs that were cut off then took the memory of the later ones.

My second, with `--rows 150M --changed 0.01 --shards 8 --serving 6` under the whole load, met a starved host. Its cores waited 250 to 960 s in each run of a minute, and I had no time to allow longer runs. **So nothing here was compared at full size.**
Only one run, of the new build, finished its replace: in 13.3 s, with 5 to 8 cores lost to the host. Comparing took 0.9 cores there and the parsers 1.2, while those queued for 7.3. The serving nodes' event loops took 5.0.

Two other runs logged a committer's round, of 616 keys in 142 ms for the old build and of 727 keys in 257 ms for the new. The builder stops once its rounds no longer get shorter, so a starved host still leaves the committer a long one.

## A bug on the way

The practice shifted what seed 12 of the columns' simulation does. An undo of a table's first file then left one of its cells in a merged row. Another model had fixed that minutes before, by refusing such an undo, so I dropped my own fix.
