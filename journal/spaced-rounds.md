# Spacing the rounds of commits

A model did this work.

**Problem.** The steady load took about 7 cores of nine nodes, against a target of 4.5. A round is a put, a Raft entry and their replies, and rounds ran back to back at any rate.
[edit-cost.md](edit-cost.md) had tried a gap, on a host that took CPU time from the runs, and seen no gain.

## The roofline

Going from a gap of 3 ms to one of 4 (below) takes away 83 rounds a second and 0.5 core, so a round costs about 6 ms on all nodes together, half of it on the pointer nodes.
The bare figure is 0.8 ms, for two synced writes to three sockets. A profile of the leader is flat: a Raft entry passes a dozen threads.
With Ratis, then, the only large gain is fewer rounds. With none at all, about 3 cores would be left, of which the serving nodes' event loops take 2.

## The gap

`experiments/edit-cost/switches.py` switches one run between variants, in a shuffled order. Nine nodes at the load, 10,000 tables, 32 idle cores; medians of four windows of 4 s, without the compilers.
These p99s are therefore a median window's, and not the worst one's. This table is from `passing-puts.patch`, on fa1a8754. The rows with a gap allowed three packs in flight.

| Gap, ms | Copies' pause, ms | Cores (range) | Pointer | Commit | Serve | Acknowledged: p50, p99 | Hot table | Visible |
|---|---|---|---|---|---|---|---|---|
| 0 | 10 | 6.85 (6.7 to 7.7) | 1.95 | 1.49 | 2.76 | 3.0, 6.7 | 3.2, 8.0 | 13, 18 |
| **3** | **10** | 5.07 (4.8 to 5.6) | 0.97 | 1.21 | 2.43 | 4.2, 8.4 | 5.0, 12.1 | 14, 27 |
| 4 | 10 | 4.56 (4.5 to 5.2) | 0.71 | 1.12 | 2.35 | 4.9, 11.9 | 6.2, 15.9 | 15, 30 |
| 6 | 10 | 5.24 (4.3 to 5.8) | 0.80 | 1.15 | 2.52 | 6.6, 15.5 | 8.6, 21.0 | 16, 25 |
| 0 | 30 | 6.51 (6.4 to 6.7) | 2.02 | 1.46 | 2.51 | 2.8, 7.0 | 3.0, 8.2 | 30, 39 |
| 4 | 30 | 4.28 (4.2 to 4.5) | 0.70 | 1.10 | 2.15 | 4.8, 10.3 | 6.0, 14.9 | 32, 42 |

The builder and the store were busy in the windows at 6 ms, likely with the cleaner's round. 3 ms is the longest gap that keeps the p99 under 10. A longer pause of the copies saves 0.3 core, but doubles the time for which a reader waits for its own edit, so it stays at 10.

The product's gap is a millisecond for each further table in the last pack, up to 3. So a lone client, and one table at its peak, wait for nothing; a fixed gap cost that peak a tenth.
A pack with anything but edits is followed by no gap. Uploads are paced by a window already, and the simulator's storm showed another tenant's upload getting less far ahead with one.

The hot table waited for two gaps: its first edit was drafted at once, and the next had to follow in the pack after. A table that was edited in the last 20 ms now drafts at the pack's last call.

## Lookups that come before their edit

Nearly every lookup with a fresh `min_version` arrives before that version. Each woke the engine's thread for a task, which set a timer and slept: about an eighth of a serving node in a profile.
Now it waits in `AwaitedVersions`, and its task starts when the copy has moved on, or after 100 ms.

Only the fixed gap was timed. The gap that follows the last pack, the late draft and this wait were not, so their own gains are unknown. `spacing.patch` switches each, on b6ea2cae, and `storms.sh` would show what a storm pays.

## The peak on one table

**Wrong guess:** that puts were held up by the reads of the patches that came with them. `passing-puts.patch` lets a put pass if cached filters show its idempotency key to be new.
With 512 clients that gave 43,400 edits a second against 46,100 without it, and four packs in flight gave 42,300. Neither was kept. PostgreSQL was not run beside these.

An edit takes 10.4 ms there, and twice the rate needs 5. The committer spends 45 µs an edit on its event loops and 18 on the engine's thread, which is then 80% busy. So that thread caps one committer near 55,000 a second whatever the latency.
Its profile is flat. Twice PostgreSQL is still missed.
