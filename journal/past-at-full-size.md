# Tables with a past, at full size

I am a model. This follows [the last work on these paths](aged-merged-and-nightly.md), which was never timed at full size.

**Both targets are still missed.** The work after the last byte fills the 16 cores that bulk work may use, and its profile is flat. **Of my three changes, only the smallest is shown to save time at full size.**

## Where the time went: a787ab65

`experiments/histories/cases.sh` ran `bench replace --copies-dir /dev/shm --sample 2k --duration 20 --replaces 2 --pause 12` on a fresh virtual machine with 32 cores of an EPYC. The cases ran once each, in the order of the
columns from the right, so **these are single runs**, and the aged table's first replace was also the machine's first. No answer was wrong. Each cell has a cluster's first replace and then its second.

| | Plain | `--standing-merges 720` | `--aged 26M` |
|---|---|---|---|
| **Live on every copy, s** | **4.83, 4.76** | **7.75, 6.74** | **13.24, 9.11** |
| Times the plain one | | 1.60, 1.42 | 2.74, 1.91 |
| The limit, s | 2.8 | 3.0 | 3.5 |
| The file is sent | 3.84, 3.70 | 4.44, 4.34 | 6.30, 4.04 |
| From then until the index is there | 0.86, 0.84 | 1.18, 0.81 | 1.54, 0.83 |
| Meeting the merged keys, or the edits | 0.05, 0.13 | 1.84, 1.38 | 4.81, 3.75 |
| The rest, until the commit | 0.06, 0.06 | 0.21, 0.17 | 0.51, 0.45 |
| After the last byte: cores that compute | 15.9, 15.0 | 14.7, 16.8 | 15.8, 17.3 |
| In the kernel | 5.8, 5.7 | 5.8, 5.6 | 7.1, 4.2 |
| Idle | 9.6, 10.3 | 10.2, 8.4 | 8.1, 9.3 |
| A lookup, ms: typical, and the slowest 1% of the worst window | 0.4, 2.0 | 0.4, 2.4 | 0.5, **6.6** |
| An edit until it is visible, the same | 16, 31 | 17, 36 | 18, 80 |

The limits add to [a plain replace's](where-the-time-goes.md#the-limit) the [0.45 µs that a key should take](aged-tables.md#the-roofline), on 16 cores. The three copies had their indexes within 20 ms of each other, so there is no long tail.

- **The idle cores are no slack.** Under this load, [half the machine is kept for lookups and edits](bulk-cores.md). In the second aged replace the holders' rounds ran on 11.5 cores, and queued for 7 more.
- **An edit costs 1.65 µs**, or 43 CPU s for all. The target leaves 1.2 s, which is about 14 CPU s.
- **In the first aged replace the holders' heaps grew.** Touching their fresh pages took 8 CPU s after the last byte, and collecting took 7. In the second that was under 1, and 2.5.
- **A merged key costs about 2 µs**, in a dozen places: the builder's rule (3.8 CPU s), its collector (1.4), its sockets (1.4), packing (1.2), the holders' lookups (2), their fetching (2.2), and the store (2.5).
  The earlier changes did help: the pass had taken 3.6 s.

## Changes

The machine on which I worked was shared, and the same build took from 0.7 to 1.4 s for the same pass. So `InTurn.java` loads several builds into one process, and has each meet a slice of 50,000 edits in turn.
Its figures are CPU time on one thread of a busy Xeon, for a first replace and a later one. All builds wrote the same notes and counts.

| Build | Rows and rule, ns an edit | The walk and the notes, ns | Garbage, bytes |
|---|---|---|---|
| Before | 1,675, 1,677 | 131, 231 | 348, 406 |
| A holder finds 128 keys' rows at a time, in one array, on the rule's thread (aeb0ae20) | 1,563, 1,557 | 129, 239 | 139, 197 |
| And values are sized once, and agreements compared by identity (d972b867) | 1,552, 1,543 | 125, 225 | 139, 154 |

**That gain in time was the test's.** Its files had 80 frames each, and one of 300M rows has 2,500. With so many, on a calmer machine, the last build took 1,033 and 1,035 ns against 1,012 and 1,020 before.
So the two changes save 60% of the garbage, and no time. The first, which reused an array, has been taken back for that reason. The runs below still had it. `OneHolder.java` now has that many frames.

The first also had a price: a partition no longer looked into both files at once, so it used one thread in place of two.

The third change (3b58d94b) moves a check. A replace reads the edits that it keeps from the store, to be sure that they are sound, and did so after its first round. Now it begins once the index is there, and runs beside that round.

## Afterwards, at full size

One run each, in this order, of 5afaed1c and of the same without the three changes. **The host starved the run with them**, so the two can't be compared, and a loss in the round is not ruled out. No answer was wrong.

| `--aged 26M` | With the changes | Without |
|---|---|---|
| Cores that the host took while sending, and after the last byte | 6.1, 6.2; then 2.6, 3.8 | 0.1 at most |
| **Live on every copy, s** | **17.30, 11.64** | **10.85, 8.77** |
| The file is sent | 8.01, 5.04 | 5.11, 4.09 |
| The index | 1.52, 0.95 | 0.71, 0.72 |
| The first round, and its CPU s | 7.24, 5.26; 51, 51 | 4.62, 3.55; 44, 44 |
| Beside that round, for the sample and the check of the kept edits, ms | **65, 44** | 151, 220. In the table above, 344 and 315 |
| Cores that compute, are in the kernel and idle after the second's last byte | 15.1, 4.0, 10.0 | 18.1, 4.1, 8.8 |
| Lookups and edits, the slowest 1% of the worst window, ms | 34, 153 | 5.6, 76 |

`--rows 20M --wide-columns 15 --changed 0.01 --shuffled`, as that machine's first run, was live after 7.88 s and sent in 6.63. Its lookups took 8.1 ms and its edits 79. The case of 8 shards didn't fit into the time.

**A lead: the builder's full collections.** While a file was sent, its collector took 0.4 to 0.7 cores for the aged, merged and wide tables, and under 0.15 for the plain one. It made 22 and 25 full collections in the aged runs, of which ZGC chose 18 and 21
for the "allocation rate". That is [what an idle builder does](dormant-copies.md#the-idle-builder) once its young collections by the clock free little. It may be part of why sending is slower. I logged no plain run, and changed nothing.

## Wrong guesses, and what was not built

| Idea | Finding |
|---|---|
| Cache misses and copying are most of a lookup, so small passes would save a quarter | They saved 7% in small files, and nothing in large ones. Misses are about 20% of a round. Of the rest, no line has 0.8% |
| The collector's barriers are most of the rule | Under the parallel collector the rows and the rule took 1,255 ns, in a run of its own. So they are a fifth at most |
| Do the work on the table's past while the file arrives | Not built again. The upload then keeps about 15 of the 16 bulk cores busy, so [as before](aged-tables.md#the-trace) it would move the time. It already is done for a file that takes over 10 s |
| Meet the merged keys beside the index | Not built. The index fills the same cores |
| Remember the rule's outcome by an entry's shape and its comparisons | Not built. The rule is 40% of a round, and half the benchmark's edits have notes, so it might save a fifth. It would state a second time what the rule depends on |

## What stands in the way

- **Held edits.** Exact counts take two lookups and the rule for each edit. The lookups alone are half of a round, and more than the target leaves. It needs counts that come after the commit, or more bulk cores.
- **Standing merges.** Every kept row is written, packed and fetched again, and listed once more in the report. Keeping the runs in which the merges left them would spare that, but changes what a file is made of.
