# A node's replies went back to an older version

Names: forwarded-lookups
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
The promise is still of copies only: a node forgets these versions when it restarts, and keeps them for 20,000 tables of which it has no copy.

## Test

`CopiesTest.laggingNodeRefusesRatherThanGoBackWhileTheCopiesAheadAreSilent` and `copyThatFindsItselfDamagedForwardsToNoOlderOne`, which fail without the fix.
