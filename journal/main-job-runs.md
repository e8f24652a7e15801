# The main job in turn with 0.2.0

A model ran these: `bin/almanac bench replace --copies-dir /dev/shm --sample 20k`, on a fresh virtual machine with 32 cores of an EPYC, alternating with b63df09d.
No run was left out, and no answer was wrong or lost. A p99 is that of the worst 10 s, on the replaced table or the others. The host's share is over the whole run of two to four minutes, loading included.
[Earlier runs](main-job.md) took 8.5 s.

## eb981162

**The median is 6.74 s, which misses the target of 6, and is no better than the 6.49 below.** All five kept the guards, and none took over 8 s.

| Run | Live, s | After the last byte, s | Lookup p99, ms | Edit visible p99, ms | The generator's lateness, p99, ms | Taken by the host, CPU s |
|---|---|---|---|---|---|---|
| 0.2.0 | 21.41 | 8.64 | 15.7 | 235 | 3.0 | 29 |
| New | 7.29 | 1.40 | 4.8 | 71 | 2.2 | 9 |
| 0.2.0 | 13.14 | 2.11 | 2.3 | 41 | 1.0 | 2 |
| New | 6.74 | 1.15 | 3.6 | 60 | 1.7 | 1 |
| 0.2.0 | 13.34 | 2.13 | 3.2 | 70 | 1.2 | 1 |
| New | 6.81 | 1.07 | 3.3 | 60 | 1.6 | 1 |
| 0.2.0 | 13.30 | 2.05 | 2.9 | 63 | 1.2 | 2 |
| New | 6.58 | 1.10 | 3.3 | 62 | 1.5 | 1 |
| 0.2.0 | 13.17 | 2.04 | 2.9 | 68 | 1.1 | 1 |
| New | 6.41 | 1.13 | 3.5 | 51 | 1.7 | 1 |

The time after the last byte fell by 0.3 s at the median, but sending rose from 5.2 s to 5.6. Less what the nodes took a second in the rest of each run, a row cost 310 to 340 ns, against a target of 250.

**Not traced:** the builder took 56 to 61 CPU s, where it took 43 to 47 in [the traces](main-job-cold.md) with 2,000 tables. It also took 0.7 cores outside the replace, where that of 0.2.0 took 0.2.
The suspects are its collections by the clock with 100,000 tables, code that was compiled for the rehearsal's rows or the small tables', and the other changes since those traces.

## 6d564c75

The host was calmer than for the runs below, whose one calm run took as long as these. So the lower median is no gain of the code's.

| Run | Live, s | After the last byte, s | Lookup p99, ms | Edit visible p99, ms | The generator's lateness, p99, ms | Taken by the host, CPU s |
|---|---|---|---|---|---|---|
| 0.2.0 | 23.01 | 10.47 | 8.6 | 737 | 3.8 | 34 |
| New | 9.88 | 1.98 | 14.9 | 90 | 5.5 | 134 |
| 0.2.0 | 13.51 | 2.23 | 2.8 | 109 | 1.5 | 11 |
| New | 7.18 | 1.51 | 3.8 | 73 | 1.9 | 9 |
| 0.2.0 | 13.54 | 2.22 | 2.6 | 48 | 1.2 | 3 |
| New | 6.36 | 1.22 | 3.4 | 74 | 1.6 | 1 |
| 0.2.0 | 13.27 | 2.10 | 2.6 | 76 | 1.1 | 1 |
| New | 6.49 | 1.34 | 3.8 | 80 | 1.7 | 1 |
| 0.2.0 | 13.20 | 2.07 | 2.9 | 48 | 1.2 | 1 |
| New | 6.23 | 1.45 | 3.7 | 66 | 1.7 | 2 |

## d394cd59

| Run | Live, s | After the last byte, s | Lookup p99, ms | Edit visible p99, ms | The generator's lateness, p99, ms | Taken by the host, CPU s |
|---|---|---|---|---|---|---|
| 0.2.0 | 23.87 | 11.18 | 31.9 | 342 | 5.8 | 960 |
| New | 7.87 | 1.75 | 7.1 | 190 | 2.5 | 42 |
| 0.2.0 | 16.84 | 3.12 | 14.5 | 102 | 6.8 | 380 |
| New | 7.48 | 1.57 | 7.3 | 75 | 3.2 | 140 |
| 0.2.0 | 14.00 | 2.25 | 3.9 | 59 | 1.7 | 165 |
| New | 7.83 | 2.21 | 11.1 | 107 | 4.9 | 404 |
| 0.2.0 | 17.54 | 3.30 | 18.7 | 142 | 6.8 | 305 |
| New | 7.42 | 1.64 | 5.6 | 79 | 2.7 | 128 |
| 0.2.0 | 14.12 | 2.35 | 3.2 | 63 | 1.5 | 11 |
| New | 6.42 | 1.45 | 4.7 | 86 | 1.9 | 1 |

In all ten, the lookups' p99 is two to five times the generator's own lateness. So both mostly measure how long a thread that wakes waits for a core.
