# A follower voted for a candidate that lacked an entry, and then acknowledged that entry

Names: contracts-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With a debugger holding one thread for 3 ms, an edit got 200 and the next leader overwrote it. A node had seen that revision, so the cluster stopped until a person acted. It was not seen by chance.

## Cause

Ratis 3.3.0 checks the leader's term under its server's lock, and appends after leaving it. That was confirmed in the sources of that very version. A vote in between compares a log that lacks the entry.

## Fix

`SyncedAppends` holds Ratis's lock from the check until the entries are in the log. The sync still comes after. A leader or candidate is first made a follower by a heartbeat, since Ratis waits for its other threads then.

Checking the term again before the acknowledgement was the first idea. It leaves a second fault of the same gap: the late entries could enter the log of a member that had meanwhile won an election, and truncate its own.

The other replies were read against the same sources. A vote compares, raises the term and syncs under the lock. A heartbeat's answer counts toward no commit or read, and the commit index that it brings was checked under the lock. The answer to a snapshot's notice names only committed entries. Votes, acknowledgements and a leader's messages enter the pledge before they leave. A candidate's vote for itself doesn't, and needn't: it counts only in a process that then leads, whose first message pledges the term.

## Cost

A heartbeat or vote now waits while entries are put into the log's memory and queue. That was not measured.

## Test

`SyncedAppendsTest.candidateThatLacksAnAcknowledgedEntryGetsNoVote` holds the append in the gap. It fails without the fix.
