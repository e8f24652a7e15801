# The manual dropped or weakened promises

Names: weaker-documents
State: fixed, but for a target that docs/performance.md lists as missed

## Who found it

A model that listed the promises of each release.

## How it showed

The shorter manual left out or weakened promises of earlier releases, with no upgrade step.

## Fix

These hold again, or are stated again: `duplicate_key` beside a merge, a renamed export, a repeat after a change of `shards`, the verdict of `max_removed_percent`, merges beside a purge, and the age of a following backup.

These are open bugs of their own: edit-that-repeats-an-odd-file, damaged-pack-holds-up-erasures, patch-waits-for-an-index, starved-pointer-nodes and edits-expire-late.

The exact limits and times of W8, W17, U41, R9, R12, R14, C21, C28, O7, O16, A8, A9, A14 and M5 are in the manual again. The times were not measured anew, and the five Redis clients were not run again. Kept versions [outlast a drop](kept-versions-end-at-a-drop.md) again.

Two changes weaken nothing. A small upload that gets twenty attempts still ends. A server without validators can't be asked a conditional request, and its unchanged file still makes no version.

The p99 on 20 nodes is stated, and [still missed](../where-the-time-goes-on-many-machines.md).

A committer that mostly stands still now gives up its tables in time. It needed up to six of its short runs: one to wake late, one for a first trial, two for a second beside its peers, and one or two to answer a ping.
The late wake now counts as that first trial. A caller also takes a committer for slow that is late with two pings in a row while another is prompt, and then passes on the writes that it has sent there by any way.

| In 400 stories | The longest wait, s |
|---|---|
| The late wake counts, and the committer announces that it is slow | 6.1 |
| And writes that went by a detour are passed on too | 2.7 |
| And callers judge by late pings | 1.5 |
| The same without the announcement, which stays out | 2.0 |
| And a ping that is answered after its time counts as late, not as a cut link. This was in 600 stories | 1.15 |

## Test

`SlowNodesTest.committerThatMostlyStandsStillStallsNoEditForTwoSeconds` runs on the simulation's clock. A model wrote it. Its committer runs for 2 ms in each 382, so it answers each ping just in time.
That is harsher than the benchmark, whose committer runs a tenth of the time: work takes next to no time in the simulation, and that pace stalled an edit there for only 0.2 s. So it isn't shown that the benchmark's 2.1 s had the same cause.

Only a benchmark can show the p99 on 20 nodes.
