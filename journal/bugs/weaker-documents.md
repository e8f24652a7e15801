# The manual dropped or weakened promises

Names: weaker-documents
State: open for two targets of time

## Who found it

A model that listed the promises of each release.

## How it showed

The shorter manual left out or weakened promises of earlier releases, with no upgrade step.

## Fix

These hold again, or are stated again: `duplicate_key` beside a merge, a renamed export, a repeat after a change of `shards`, the verdict of `max_removed_percent`, merges beside a purge, and the age of a following backup.

These are open bugs of their own: edit-that-repeats-an-odd-file, damaged-pack-holds-up-erasures, patch-waits-for-an-index, starved-pointer-nodes and edits-expire-late.

The exact limits and times of W8, W17, U41, R9, R12, R14, C21, C28, O7, O16, A8, A9, A14 and M5 are in the manual again. The times were not measured anew, and the five Redis clients were not run again. Kept versions [outlast a drop](kept-versions-end-at-a-drop.md) again.

Two changes weaken nothing. A small upload that gets twenty attempts still ends. A server without validators can't be asked a conditional request, and its unchanged file still makes no version.

The 2 s target for a stall and the p99 on 20 nodes are stated, and still missed.

## Test

`SlowNodesTest.committerThatMostlyStandsStillStallsNoEditForTwoSeconds` is an expected failure, on the simulation's clock. A model wrote it. Its committer runs for 2 ms in each 382, so it answers each ping just in time.
That is harsher than the benchmark, whose committer runs a tenth of the time: work takes next to no time in the simulation, and that pace stalled an edit there for only 0.2 s. So the test misses the same target, but it isn't shown that the benchmark's 2.1 s have the same cause.

Only a benchmark can show the p99 on 20 nodes.
