# The main job on the way to 0.4.0

A model ran these, and another wrote this file.

## 0.3.0 and 0ae28e43, in turn

Each ran `bench replace --copies-dir /dev/shm --sample 2k` five times, alternately, on one fresh virtual machine with 32 cores of an EPYC that ran nothing else. No run was left out, and no answer was wrong.
A p99 is that of the worst window and the worse kind of table.

| Run | Live, s | Sent, s | Lookups' p99, ms | Edits visible: p99, and longest, ms | Nodes' CPU in the replace, s | For a row, ns | The cores waited for the host, s |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 9.13 | 7.49 | 7.4 | 69, 153 | 174 | 254 | 233 |
| New | 5.06 | 4.09 | 2.7 | 36, 48 | 103 | 231 | 128 |
| 0.3.0 | 7.80 | 6.34 | 5.2 | 57, 103 | 170 | 342 | 8 |
| New | 4.98 | 3.81 | 2.1 | 34, 49 | 106 | 234 | 5 |
| 0.3.0 | 6.81 | 5.56 | 3.6 | 69, 111 | 145 | 313 | 3 |
| New | 5.19 | 4.18 | 2.5 | 37, 49 | 112 | 256 | 2 |
| 0.3.0 | 6.25 | 5.00 | 3.5 | 67, 125 | 135 | 300 | 1 |
| New | 4.71 | 3.65 | 2.4 | 36, 45 | 103 | 227 | 1 |
| 0.3.0 | 6.78 | 5.57 | 3.7 | 50, 110 | 148 | 326 | 2 |
| New | 5.59 | 4.33 | 2.5 | 36, 65 | 116 | 237 | 8 |

The time for a row leaves out the load, at the rate that the same run had outside its replace. It is rough.

## What these runs don't show

- **The two slowest runs of 0.3.0 had a worse host** than any new one: stolen cores in the first, and slow fresh memory in both. In the other three pairs the medians are 6.78 and 5.19 s.
- **The new runs were measured for 10 s, and the old ones for 20,** since a run ends with the window in which its replace does. So the new ones had half the chances of a rare stall.
- No run met the slow disk, and no new one was the machine's first. Earlier builds of this work had edits that took [0.8 s on a starved host](committer-threads.md), and [1.1 s on a slow disk](bulk-cores.md).

## Refusals in the warm-up

Three of the five new runs refused lookups as too many during the 30 s of warm-up: 7,607, 96 and 12,956, those that follow edits included. No run of 0.3.0 did, and none did while it was measured.
The admission took the backlog of cold code for a surge, where 0.3.0 let it wait. That has since been [traced and fixed](surges.md#cold-code-is-no-surge).

## Where the time now is

Sending takes about 4 s, and is bound by [the one connection](reused-arrays.md). The index takes most of the second after it, and [building it earlier lost](index-drafts.md).

## The mixed load, and mixed lookups, on a calm machine

A model ran these on commit 70a3544a, on a fresh 32-core EPYC machine. 0.3.0 was not run in turn. No answer was wrong.

`bench replace --copies-dir /dev/shm --sample 2k --mixed` missed the lookups' guard in all three runs. The first lost up to 1.8 cores to the host.

| Run | Live, s | Lookups' median and p99, ms | The generator's lateness, p99 | Longest edit, ms |
|---|---|---|---|---|
| 1 | 6.98 | 2.7, 40.5 | 11.3 | 154 |
| 2 | 5.21 | 2.5, 24.3 | 5.8 | 46 |
| 3 | 5.18 | 2.3, 14.0 | 4.0 | 57 |

`bench mixed --styles valkey,client,mget --rounds 3 --threads 4`, three times, in ns of processor time for a key:

| Tables | Valkey | `MGET` | The Java client's command | That client's own time |
|---|---|---|---|---|
| 100,000 | 580, 544, 505 | 953, 893, 878 | 1,093, 950, 926 | 890, 863, 834 |
| 3,000 | 388, 381, 378 | 706, 593, 584 | 842, 753, 704 | 871, 939, 891 |

So with 3,000 tables the client costs more than the server, although runs on a busy machine had said otherwise.

## Just before the preview

A model ran `bench replace --copies-dir /dev/shm --sample 2k` five times in turn, for 0.3.0 and for 7773b62e, on a fresh 32-core EPYC machine and with no run to warm it. No answer was wrong or lost, and no request was refused, in the warm-up either.
Each cell has the worse of the replaced table and the others.

| Pair | Live, s: 0.3.0, new | Lookups' p99, ms | Edits' p99, ms | The longest edit, ms | The nodes' core-seconds during the replace |
|---|---|---|---|---|---|
| 1 | 8.14, 5.40 | 4.6, 2.2 | 131, 29 | 204, 51 | 175, 113 |
| 2 | 7.42, 4.70 | 3.6, 1.9 | 100, 29 | 151, 45 | 156, 100 |
| 3 | 7.26, 4.90 | 4.3, 1.9 | 87, 32 | 143, 90 | 156, 101 |
| 4 | 6.84, 5.21 | 4.9, 2.1 | 82, 32 | 136, 50 | 147, 111 |
| 5 | 6.79, 4.90 | 3.7, 1.8 | 127, 31 | 210, 48 | 143, 104 |
| **Median** | **7.26, 4.90** | 4.3, 1.9 | 100, 31 | 151, 50 | 156, 104 |

All five new runs held the guards, and three of 0.3.0's missed that of edits. Three things favour the new build.
Its [generator is cheaper](ten-times-the-load.md), with the same load and checks, which may account for part of the lookups' gain. It was measured for one window against two. And the first two runs of 0.3.0 met slow fresh memory, which no new run did.
The ratio of the medians is 0.67, and 0.72 for the last three pairs. It was 0.74 in the first table of this page, so the replace itself has hardly changed since.

## The release

A model that wrote none of the code ran these, on fresh 32-core EPYC machines, with no run to warm them. No run is left out. No answer was wrong or lost, and no request went unanswered.

### The main job

0.3.0 and 6da348a9 ran `bench replace --copies-dir /dev/shm --sample 2k --duration 20` five times in turn. Each cell has 0.3.0 first, and the worse of the replaced table and the others.

| Pair | Live, s | Lookups' p99, ms | Edits' p99, ms | The longest edit, ms | Guards missed | The nodes' core-seconds during the replace | Most cores that the host took meanwhile | Slowest fresh memory, GB/s |
|---|---|---|---|---|---|---|---|---|
| 1 | 7.86, 5.28 | 4.5, 1.9 | 598, 33 | 889, 49 | 2, 0 | 173, 112 | 0.1, 0.1 | 0.2, 0.8 |
| 2 | 7.07, 4.78 | 3.5, 2.0 | 203, 30 | 287, 52 | 2, 0 | 155, 101 | 0, 0.1 | 0.7, 1.0 |
| 3 | 14.38, 5.27 | 30, 2.2 | 287, 31 | 444, 58 | 5, 0 | 225, 107 | 11.9, 0 | 0.2, 0.8 |
| 4 | 20.66, 12.17 | 47, 25 | 606, 137 | 774, 196 | 5, 5 | 338, 195 | 10.2, 9.2 | 0.2, 0.2 |
| 5 | 14.53, 9.31 | 22, 5.6 | 153, 61 | 194, 88 | 5, 2 | 264, 184 | 7.2, 3.0 | 0.2, 0.7 |
| **Median** | **14.38, 5.28** | 22, 2.2 | 287, 33 | 444, 58 | | 225, 112 | | |

**The target is missed:** the median is over 5 s, and two runs took over 7 s and broke guards. From the third pair on, the host took cores away, which slowed three runs of 0.3.0 and two of the release.
So the ratio of the medians, 0.37, flatters the release. The two calm pairs give 0.67 and 0.68, as [the preview did](#just-before-the-preview), although 0.3.0 met slow fresh memory in the first of them.

No request was refused while it was measured. In the warm-up, the three starved runs of 0.3.0 refused 3,629, 3,948 and 5,816 edits, and the release refused none. The fourth run of 0.3.0 was measured for 30 s, since its replace outlasted 20.

A row took the release 244, 229, 243, 249 and 304 ns of processor time, against a target of 220. That leaves out the load, at the rate that the same run had outside its replace, so it is rough.

**These runs don't settle whether the release is slower than the preview,** as [runs with a since dropped patch](flat-profile.md) had hinted. Its three calm runs lie within the preview's 4.70 to 5.40 s, but the two did not run in turn.
One pair with e8c61701 on 1,000 tables gave no figure. On both sides the cores waited over 600 s for the host, and my limit of 110 s ended the run.

### Lookups

These are of 70acd424. `bench mixed --styles valkey,client,mget --threads 4 --duration 2` ran beside Valkey 9.1.0, for five rounds with 3,000 tables and three with 100,000. Times are ns of processor time for a key, and a ratio is the median of the rounds' ratios.

| Tables | Valkey | `MGET` | Times Valkey | The Java client's command | Times Valkey | That client's own time |
|---|---|---|---|---|---|---|
| 3,000, Zipf, three runs | 483, 356, 383 | 699, 524, 567 | 0.70, 0.68, 0.63 | 907, 601, 685 | 0.51, 0.59, 0.55 | 876, 636, 713 |
| 3,000, `--uniform` | 563 | 637 | 0.85 | 858 | 0.64 | 816 |
| 3,000, `--edits 4000` | 408 | 1,089 | 0.40 | 1,769 | 0.22 | 936 |
| 100,000, Zipf | 630 | 781 | 0.80 | 962 | 0.71 | 907 |

Valkey gets no edits, and Almanac's time is that of its whole serving process, so the third row counts applying the edits against the keys.

`bench enrich --rounds 5 --seconds 1 --threads 4` ran three times. During its first run and the first Zipf run above, the cores waited 35 s for the host.

| Run | Times Hollow, uneven | Times Hollow, even | Events a second on four threads | Bytes a row: Almanac, Hollow |
|---|---|---|---|---|
| 1 | 1.98 | 2.76 | 3.71M | 28.9, 35.8 |
| 2 | 2.15 | 3.00 | 4.30M | 28.8, 34.9 |
| 3 | 2.18 | 3.21 | 3.64M | 28.8, 34.9 |

One run of `bench lookups --rows 3M --styles batch` gave 2.13M keys for a core's second.

### Not run

Time ran out before 0.1.0, the mixed load, aged and merged tables, nightly files and the top of the hour.
