# A node's replies went back to an older version

Names: forwarded-lookups, forwarded-lookups-went-back
State: fixed

## Who found it

A model, in the benchmark's check at ten times the load.

## How it showed

104 of 304 million answers were from an older version than the same node had given before. Each was right at its label, and met its `min_version`.

## Cause

A node remembers the newest version that it has forwarded. If no copy with that version replied within a second, it fell back on any copy, on purpose. Under overload such silence is common.
A tester then found by reading that a node whose own copy fails, as by damage, forwarded without that copy's version.

## Fix

The lookup waits for that version as long as for one of the client's, and then gets 503 `unavailable`.
Falling back only with `stale: true` was rejected: overloaded copies are stale too, and most RESP commands show no label.

## Cost

Two such runs had no wrong answer in 594 million, and [refused some 240 lookups each](../steady-load.md#ten-times-the-traffic-on-one-machine). A node that is cut off just after it forwarded a newer version than its own refuses that table until it catches up.

## What a node forgets

A node forgot these versions when it restarted, and past 20,000 tables of which it has no copy, though this file called the bug fixed.
Now a lookup of a table that it doesn't remember carries a revision of the map: that of its first barrier, or of the newest version that it has dropped. The copy answers only if it has all that was committed by then.
So a copy that was already cut off when the node started is passed over, and the lookup gets 503 if there is no other.

A barrier for each such lookup was dropped, since it would refuse them all in an outage. So was an age in place of a revision: in an outage no copy can show that it was current a moment ago.

## A node that starts without a barrier

Such a node had no floor at all. Another model found three ways for it to go back, in the simulation. It showed the first and a like of the third on real processes too, with the store nodes paused: version 2 and then 1 before the fix, and 503 after it.

| The node | What it did | Now |
|---|---|---|
| Has no map | It forwarded to a copy behind the one that it last asked | Another node passes a barrier for it, and that revision is its floor. Until one can, it answers 503 |
| Serves by a borrowed map | Its own copy was behind what it had forwarded | Its note in `/dev/shm` has the revisions that it forwarded, by the hash of the table's name. A copy that can't be shown to have them doesn't answer |
| The same, but can't load its copy | It forwarded to a copy behind its own former one | The note has the revisions of its own copies too, and a forwarded lookup carries the higher of the two |

One revision for all tables was dropped: mirrors stop at different revisions when the pointer service dies, so the node that is furthest on could forward nothing.

**This costs availability.** While the whole pointer service is down, a node that has rebooted, and one that restarts while the store is down too, no longer forward. 0.3.0-preview promised both that they do and that they never go back.
After a reboot both can't hold: the node's own copy may have been the only one to hear of the last commit, and nothing in reach tells. A node that doesn't serve [keeps a note too](restarted-node-stopped-forwarding.md).
The nodes that lived on still answer, and so do serving processes that restart with their notes.

The note grows by 256 KiB, and each commit costs a copy one hash and one store.

## Test

`CopiesTest.laggingNodeRefusesRatherThanGoBackWhileTheCopiesAheadAreSilent` and `copyThatFindsItselfDamagedForwardsToNoOlderOne`, which fail without the fix. So do the cases of `FloorsTest` for restarts, reboots, borrowed maps and many tables.
`StrandedNodesTest.forwardsToTheCopiesThatLivedOnWithTheirLabel` still demands the forwarding that was given up, and is now an expected failure of [restart-in-an-outage](restart-in-an-outage.md).
