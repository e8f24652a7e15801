# A node's replies went back to an older version

Names: forwarded-lookups, forwarded-lookups-went-back
State: open, for a node that restarts while it reaches no pointer node. The other cases are fixed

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

**What stays open.** A node that starts while it reaches no pointer node has no such revision. It is promised to forward to the copies that lived on, and if the one that it last heard from is silent, another may be behind.
Asking all copies doesn't help while one is silent, and refusing then would let one lost node stop these lookups. A note in `/dev/shm`, like a serving node's, would cover a restart of the process but no reboot. That was not built.

## Test

`CopiesTest.laggingNodeRefusesRatherThanGoBackWhileTheCopiesAheadAreSilent` and `copyThatFindsItselfDamagedForwardsToNoOlderOne`, which fail without the fix. `FloorsTest` has the restart and the many tables, which failed too, and the open case as `nodeThatRestartsWithoutThePointerServiceDoesNotGoBack`.
