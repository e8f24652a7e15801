# What the fixes cost the main job

A model ran `bin/almanac bench replace --copies-dir /dev/shm --sample 20k` on 473963f and a9c1a09 in turn, three times each, on an idle machine with 32 cores. No answer was wrong.
It did so again for three later commits. [docs/performance.md](runs-on-one-machine.md#the-main-job) has the last runs.

| Commit | Live, s | 473963f beside it | Outside the guards |
|---|---|---|---|
| a9c1a09 | 13.8, 13.6, 14.5 | 21.7, 11.6, 10.6 | One, with edits at 108 ms |
| 881af296, on a contended host | 15.1, 13.6, 15.3 | 13.4, 13.1, and one that hit the time limit | Two |
| b00159a0, with the workspace's leases | 14.0, 13.8, 13.7 | 20.9, 11.9, 10.6 | None |
| 46d9bd0a | 14.1, 13.8, 13.4 | 22.8, 11.0, 10.6 | Two: lookups at 5.09 ms, and edits at 124 ms |

A try at 1acc0c26 gave no figure for either side. Its first two runs hit a limit of 200 s that was set too low, and the others ended without a result.

The time before the last byte rose from about 8 s to 11.5. SHA-256 over the one stream is the likely cause, and escape analysis is now off too. Neither was timed alone, and nothing was tuned.

## The figures that these replaced

Five runs of an earlier build of the preview, in turn with 0.1.0:

| | Target | Five runs | Release 0.1.0 |
|---|---|---|---|
| Live on every copy, s | 8 at the median, none over 11 | **11.7, 10.6, 11.1, 11.1, 10.6** | 31.0, 15.5, 16.4, 16.0, 25.0 |
| Of which after the last byte | | 3.5, 3.5, 3.1, 3.1, 3.2 | 24.2, 9.6, 10.6, 9.8, 18.9 |
| Lookup p99, ms | 5 | 4.6, 4.4, 4.4, **5.2**, 4.5 | **5.02**, 4.0, 4.0, 4.2, 3.9 |
| Edit visible on every copy, p99, ms | 100 | 64, 71, 59, **117**, 63 | **108**, 48, 46, 49, **127** |

The other guards held in all of them. The job keeps 27 of the 32 cores busy. In 0.1.0's first and last runs the disk was slow, and in the first fresh memory too.
None of the other five met such a spell. Where fresh memory was slow, the job has taken 15 s, and an earlier build 28.

The store's rows are 35% of the file, where they were 117%. With the edits, the kernel counted **51 to 53%** for the store's process (target 50%).

## The bug round: d54d3681 beside 96c6bcdd

A model ran the main job at its full size, 300 million rows (8.1 GB), on 96c6bcdd (before) and d54d3681 (after) in turn, three times each:

```sh
bin/almanac --version    # builds the checkout, untimed
bin/almanac bench replace --copies-dir /dev/shm --sample 20k
```

The machine was a fresh virtual one with 32 cores of an AMD EPYC and 128 GiB. It ran nothing else, but its host was contended.
There was no warm-up run, no run was left out, and nothing was tuned.

**These runs neither show a cost nor rule one out.** The median was 12.44 s before (8.31 to 13.38) and 9.67 s after (8.51 to 11.81), which is inside the range before.
The lower median is not evidence of a gain: the times broadly fell with the wait for the host's CPUs, and in each pair the older commit ran first and waited longer.
The calmest pair, the last, took 8.31 s before and 8.51 after.

| Run | Commit | Live, s | After the last byte, s | Lookup p99, ms | Edit visible p99, ms | The generator's lateness, p99, ms | Guards missed | Wrong or lost | Waited for the host, CPU s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 96c6bcdd | 13.38 | 2.20 | **23.4** | **893** | **14.0** | 5 | 0 | 1,543 |
| 2 | d54d3681 | 11.81 | 2.28 | **24.1** | **138** | **10.8** | 5 | 0 | 454 |
| 3 | 96c6bcdd | 12.44 | 2.61 | **25.9** | **189** | **13.7** | 5 | 0 | 635 |
| 4 | d54d3681 | 9.67 | 1.52 | **7.8** | 79 | 3.7 | 2 | 0 | 162 |
| 5 | 96c6bcdd | 8.31 | 1.33 | **7.6** | 94 | 3.4 | 2 | 0 | 115 |
| 6 | d54d3681 | 8.51 | 1.59 | **7.9** | 72 | 3.7 | 2 | 0 | 79 |

Bold figures in the table miss a guard. A p99 is that of the worst 10 s, on the replaced table or the others, which count as separate guards. The wait is over the whole run, loading included.

**No run kept all the guards.** All six missed the 5 ms for lookups. The first three also missed the 100 ms for an edit to be visible, and the 5 ms for the generator's own lateness,
so the machine was too busy for their figures to be trusted. No request failed or was refused while measuring.
No answer was wrong or lost, of about 32.8 million checked in each run.

Every run of both commits took over the target's limit of 8 s. The older commit did not repeat the 6.7 s of [its earlier runs](main-job-runs.md) either, so these times don't compare with that figure.

## 930cc359 beside 96c6bcdd

A model ran the same job in the same way, on a host that was not contended: no run waited over 7 CPU s for it. No answer was wrong or lost, of about 32.8 million in each run.

| Commit | Live, s | Guards missed |
|---|---|---|
| 96c6bcdd | 7.53, 7.13, 7.63 | In the first run, edits were visible after 231 and 223 ms at p99 |
| 930cc359 | 6.86, 7.22, 7.48 | None |

The ranges overlap, so this shows neither a cost nor a gain.

## On 4ed9ee48

The same job took 11.59, 8.74 and 7.25 s, in turn with 10.49, 11.53 and 7.17 s on 96c6bcdd. No run had a wrong answer among its 32.8 million.
The host was noisy during the first two pairs, which missed the guards of latency, so these runs neither show a cost nor rule one out.

## Release 0.3.0

A model ran the same job on 6c5a8310 and 96c6bcdd in turn. No answer was wrong or lost, of about 32.7 million in each run.

| Commit | Live, s | Lookup p99, ms | Edit visible p99, ms | Waited for the host, CPU s |
|---|---|---|---|---|
| 96c6bcdd | 8.69 | **6.1** | **195** | 74 |
| 6c5a8310 | 7.70 | 3.9 | 63 | 20 |
| 96c6bcdd | 7.14 | 3.7 | 53 | 10 |
| 6c5a8310 | 7.55 | 4.4 | 62 | 3 |
| 96c6bcdd | 9.45 | **8.5** | **101** | 136 |
| 6c5a8310 | 7.48 | 4.5 | 81 | 3 |

The older commit's one calm run was 0.4 s faster than the release's, so the fixes may cost about 5%. One run doesn't settle that.

After the last fixes, a model ran it again on afebff70. No answer was wrong or lost. Only the end of each run's output was kept, which names the limits that it missed.

| Commit | Live, s | Lookup p99, ms | Edit visible p99, ms | Waited for the host, CPU s |
|---|---|---|---|---|
| 96c6bcdd | 8.27 | **5.5** | **171** | 108 |
| afebff70 | 6.92 | **5.02** | Under 100 | 60 |
| 96c6bcdd | 7.01 | Under 5 | Under 100 | Under 4 |
| afebff70 | 6.48 | **6.2** | Under 100 | Under 4 |
| 96c6bcdd | 7.22 | Under 5 | Under 100 | Under 4 |
| afebff70 | 7.42 | **5.25** | Under 100 | Under 4 |

The job's time shows no cost. But lookups missed their 5 ms in all three runs, and on 6c5a8310 in none. That may be a cost of the last fixes, or noise. It was not traced.
