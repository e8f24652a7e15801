# A lease for tenants' tokens, and what a revocation reaches

A model designed and built this, and wrote this file.

## The problem

Nodes that were cut off, alone or as a group, answered a revoked token for ever, and the revocation's reply didn't mention them (audit-7). The tokens that a leaked manager had made went on writing.
Release 0.3.0 had called the first unfixable, because its contract had every cut-off node answer everybody. The new contract spares only the admin's, metrics and all-tenant tokens.

## What renews the lease

| Option | Verdict |
|---|---|
| Any word from the feed | No. A pointer node in a minority goes on speaking, with no news |
| A peer's word, as revocations travel | No. Two cut-off nodes would renew each other, unless every exchange carried an age and a revision |
| A barrier, counted from when it was asked for | Chosen. Serving nodes pass two a second anyway. Any other passes one once a tenth of the lease has gone by without: every 6 minutes by default |

So in an outage a node that doesn't serve may refuse after nine tenths of the lease.

## How a request checks it

A flag that a timer sets would cost one read. But a process that was paused for longer than the lease would answer from its socket buffers before the timer ran. So the check compares a field with the monotonic clock, and only for tenants' tokens.
To pay for that, a token without an expiry no longer reads the wall clock. This was not timed.

A lapsed node refuses at once. Letting each request try a barrier would hold every one for the barrier's timeout. An open RESP connection keeps its token, and works again once the node is back.

## Restarts

The first idea was to store the time of the last barrier. That needs a clock that outlasts a process, and the wall clock can be set back. It is also needless: a restarted node has no map of its own.
It passes a barrier, or borrows a map, or takes another node's word for a token. In the last two cases it inherits that node's age, and nothing is stored.

## `unconfirmed_nodes`

It lists every member that didn't answer the announcement within 500 ms, so a dead or merely slow node is listed too. Two readings were open:

- A node stays listed after its lease must have ended. Taking it off would rest on two clocks, and would be wrong for all-tenant tokens.
- A node that has heard counts as confirmed even if its mirror has stopped. It held that news only in memory, [which was a bug](bugs/revoked-token-returns.md). Counting only mirrors would list every node that is 100 ms behind.

A tenant's deletion announces all of its revoked tokens, so that a repeat also covers those that were revoked earlier.

## A manager's tokens

A manager may have made 1,000 tokens of up to 13 KB each, which is too much for one swap. Having each write also require its maker's record would add a condition to commits for good.
So the first swap revokes the manager, which stops it making more, and notes `keepsIssued=false`. The request then revokes the rest before it answers. Any node with the whole map that sees such a record finishes the work a second later, in case that node died.

A revocation without `keep_issued` after one with it does end the tokens, since that is how an admin reacts to a leak found later. A record from 0.3.0 has no such note, and counts as one that kept them.
