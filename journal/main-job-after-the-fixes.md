# The main job after the later fixes, and with 1,000 followers

I am a model. Each table's builds ran in turn on a fresh AMD EPYC virtual machine with 32 cores and 128 GB that ran nothing else, with no untimed run first.
"Host" is the seconds for which its cores waited for the host's, added up over the whole run. A p99 is that of the worst 10 s, and of the worse of the two kinds of table.

## What the fixes cost

`bin/almanac bench replace --copies-dir /dev/shm --sample 2k --duration 20`. I gave it folders of its own and `--keep`, to read the logs and the store afterwards.

| | fc6ff7fa | 5068b5f5 |
|---|---|---|
| **Live on every copy, s** | **7.66, 5.53, 5.15** | **5.57, 5.88, 5.23** |
| Host, s | 727, 1.5, 1.2 | 10, 1.3, 1.0 |
| Lookups' p99, ms | 6.46, 1.80, 2.00 | 1.98, 1.85, 2.08 |
| Edits visible, p99, ms | 84, 33, 34 | 32, 30, 58 |
| The longest that an edit took to show, ms | 140, 56, 47 | 49, 51, 114 |
| Making 100,000 tables, s | 127, 51, 49 | 60, 53, 48 |
| Guards | The first run missed the lookups' | All held |

The medians are 5.53 and 5.57 s. In the two calm pairs the new build was 0.35 and 0.08 s slower, which is within the spread of either build's runs. I did not trace the edit of 114 ms.
Each run checked about 32.7 million answers, and none was wrong or lost. No node exited, or logged a warning or an error.

**None of these runs had the cleaner save the map**: no piece of it was in the store afterwards. It does so only before it deletes, and the history keeps the replaced file.

Earlier, another model ran the same job on the release and on fc6ff7fa, in turn on an idle machine with 32 cores. The host disturbed three of the six runs.

| | 23e23281 | fc6ff7fa |
|---|---|---|
| Live on every copy, s | 5.80, 4.52, 5.64 | 5.13, 4.90, 5.27, with all guards held |

## With 1,000 followers

`experiments/local-tables/beside-the-main-job . DIR PORT 1000 --sample 2k --duration 20`, with the newer script for both builds. The followers share one process, on the cluster's machine.
At the end each reads all 11,200 of its rows, and must have the last version of each table.

**Three runs of each to the end were not made.** These are all the runs. Each size of heap had a machine of its own.

| Followers' heap | Build | Live, s | Lookups' p99, ms | Edits visible, p99, ms | Host, s | The followers' verdict |
|---|---|---|---|---|---|---|
| 8 GB | fc6ff7fa | 8.65 | 18 | 86 | 33 | None in 450 s |
| 8 GB | b3b64305 | 13.34 | 35 | 189 | 10 | None: `OutOfMemoryError` |
| 50 GB | fc6ff7fa | Not reached | | | 923 | None: my limit of 340 s ended the run |
| 50 GB | 7fb1158c | 16.63 | 92 | 177 | 1,092 | **Right**, in 24.9 million answers, with no failed lookup |
| 50 GB | fc6ff7fa | 10.94 | 1,319 | 1,540 | 2 | None: killed, with no memory left on the machine. 210 uploads of the set-up got `unavailable`, and were sent again |
| 40 GB | fc6ff7fa | 16.92 | 1,057 | 1,991 | 105 | **Right**, in 24.0 million answers, with no failed lookup |
| 40 GB | c2468bed | 9.48 | 15 | 58 | 419 | **Right**, in 22.9 million answers, with no failed lookup |

Every run that got as far missed guards, the generator's own lateness among them, so these times don't compare the builds. The benchmark's own answers were all right, and no node exited.
In the three runs with a verdict, every follower answered its last 11,200 lookups from its own tables. I did not trace the second that lookups took in fc6ff7fa's run with 40 GB, where the generator's lateness was only 24 ms and 15 GB were free.

**Why there was no verdict.** A client keeps a route to every table that its token may read, whether or not it uses that table, and these clients have the admin token.
By a class histogram of 0.4.0's client against a mock, 100,000 routes take about 20 MB, and the parsed reply stayed reachable too. In the real runs the followers' old generation grew from 2 GB to about 28 after full collections, while the benchmark made its tables.
So with 8 GB the followers did little but collect garbage, and those runs say nothing about followers. An earlier try, with 7.95 s and lookups at 15 ms, had the same heap.
A process with one client bears that easily. A thousand on the cluster's machine leave it short of memory, so the case wants a second machine.

The followers also waited for each of their 4,000 loads in turn. They now wait for all together, which takes 20 to 33 s.

**The saved map.** Two runs with followers did have the cleaner save it. In c2468bed's, it was 20 pieces with 21.8 MB for about 101,000 tables, and the files' times lie within 0.06 s.
That leaves out the builder's copying and cutting of the map. It came 35 s before the replace ended, and so before the timed windows: its cost to lookups and edits is unknown. 7fb1158c's run left 24 pieces. I did not find out what either cleaner had to delete.
