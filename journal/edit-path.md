# Where an edit's time goes

**Problem.** At 4,000 edits/s the p99 to acknowledge was 43 to 102 ms against a target of 15, and the cause was not known.

## The stages

Timers around each stage of a commit, with `bench edits --rows 2M --tables 10k --tenants 3k` on 14 cores of a busy machine.
The two runs had different lookup loads (600,000 and 100,000 keys/s), so compare the shape and not the totals.

| ms | Three packs in flight: p50, p90 | One put at a time: p50, p90 |
|---|---|---|
| Reading the table and preparing the draft | 0.02, 0.06 | 0.03, 0.06 |
| The open pack waits for its turn | 0.4, 4.2 | 1.0, 1.6 |
| Saving the pack (a bare sync takes 0.45) | 1.6, 2.8 | 1.2, 1.9 |
| The swap | 3.4, 5.0 | 2.5, 3.4 |
| The whole edit | 8.3, 14.1 | 5.2, 8.2 |

With three places, packs ran in convoys: two small ones left at once, and the third gathered all other edits for a whole
commit. Now a pack leaves when the last one is *saved*, or after 5 ms, so that a slow put holds up no other. An edit to a busy
table also waits for that table's last commit, which is why the hot table's p99 is about twice a commit's.

Smaller finds:

- The status counted the merges of all 100,000 tables every 2 s, on the thread that commits. It is a counter now.
- Each edit took three tasks and a timer. It takes two tasks, and a failed ping ends the calls that wait for that node.
- At 10,000 edits/s on one table, 8.5 ms of each commit went on reading outcomes and patched rows, one layer after another.
  Edits now probe all layers at once.

## Old against new

Commits ff6b76a and 598aaf4 (all but the last find), in turn, on a 32-core machine that ran nothing else. The host took CPU
time from the first three of the six runs, which shows more than the change does.

| | Old | New |
|---|---|---|
| Worst window's p99, hot table, ms | 25.2, 37.4, 17.8 | 35.3, 20.5, 17.4 |
| The same, other tables | 18.7, 29.3, 15.0 | 26.2, 14.2, 13.8 |
| Median, other tables | 6.6, 5.5, 4.6 | 5.4, 4.5, 4.3 |
| One committer at peak, edits/s | 14,100, 17,000, 20,100 | 19,300, 22,200, 22,400 |
| The pointer nodes' CPU, cores | 2.8, 2.7, 2.9 | 3.3, 3.3, 3.3 |

So most of the 43 to 102 ms had been a busy host and a short warm-up. The tail's gain is within the noise, the peak's is 12%
on a calm host, and more entries cost the pointer nodes half a core.

## Wrong guesses, and what is left

- **The heap's pages.** The committer's profile is flat and looks like cache misses, and ZGC's heap is shared memory, which gets
  no huge pages by default. Generational Shenandoah with huge pages and compact headers carried 10,700 edits/s against ZGC's
  11,000 on the busy machine, one run each. ZGC stays.
- A swap takes 5.8 ms at 55 entries a second and 2.5 ms at 700. The likely cause is that Ratis's code is compiled late at a low
  rate. A run needs a minute of warm-up.
- Saving a table's next pack while its last swap is in flight would take about 1.3 ms from a hot table's median (reasoned). It
  would double that table's commits, and build drafts on a snapshot that may never commit, so it was not built.
- A committer's tasks share one thread, at about 40 µs an edit. More edits need more committers.
