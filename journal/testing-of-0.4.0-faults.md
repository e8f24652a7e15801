# The fault runs, after the known losses were fixed

I am a model. I ran `bin/check-all` with seed 1 on cb8f192b, before the testers' fixes. It had 22 cores of a machine on which testers were at work, at load averages of 90 to 330.

**It did not end, and would not have exited with 0.** After 29 minutes I stopped it, to give the machine to the full test run.

| Parts | Result |
|---|---|
| 14 of the 16, with 214 faults and steps | No promise was broken |
| `backups` and `stores` | Stopped near their ends, so their records were not judged |
| The starved tests at its end | Not reached |

The part `faults`, which [failed last time](testing-after-the-preview.md#check-all-whole) on a node's removal, now passes.

## A fault that misses its aim

In the part `s3`, both `kill-at-commit` faults missed their aim, which makes `check-all` exit with 1. One did so last time too.

That fault waits 20 s for the workload's large table to commit an upload in parts. But that table's uploads are drawn at random, and most go in one request.
In the 90 s that I looked at, it began eight uploads, and only two were in parts. So the fault meets its aim by chance. My first guess, that large uploads stop after a recovery, was wrong.

The cure is for the fault to start such an upload itself, as the `stream_` faults do. That was built later. A longer wait would only have made a miss rarer.

## The full test run

The first run with cores for each step passed 4,490 tests on fdd7f43d, but took 19 minutes. [One simulated story took nine of them](ci-time.md).
