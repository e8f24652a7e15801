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
