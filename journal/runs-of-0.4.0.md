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
