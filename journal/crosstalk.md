# A test for crosstalk

A model wrote this test and this page.

**Problem.** 5,000 tests and the checker missed that 0.4.0 [gave one tenant another's rows](bugs/shared-read-buffer.md). They tried each kind of connection apart, and mostly on nodes without the optimizing compiler.

## What it does

`CrosstalkTest` starts one node with every role, three event loops, the optimizing compiler and assertions. Twelve tenants have their own tokens and three tables each. Each row names its tenant, table and key, so a reply proves itself without a record of the writes.

21 threads then keep opening connections, talking and hanging up: single and pipelined `HGET`, `HGETALL`, `GET`, `MGET`, `LOOKUP` and `ECHO`, `FOLLOW` with further commands, the Java client's `BATCH` and its local tables, HTTP lookups, exports, replaces, merges and edits.
It runs for 20 s without TLS and 20 s with it, and `bin/check-all` runs each for 150 s.

A wrong row, an error, a closed connection or a missing reply fails it. The one exception is a lookup that the Java client gives up on as late, which is counted and printed, and may come five times, and once more for every twenty conversations. With local tables that takes only [35 ms of silence](local-tables.md) from a lone node.

## Seen to fail

On 23e23281 it failed ten runs of ten, without TLS, on four shared cores. Each failed before most threads had ended a second conversation. For those runs the wait for a reply was cut from 60 s to 8.

| The first failure | Runs |
|---|---|
| A reader got an error that quoted a piece of a command, such as a table and key | 4 |
| A follower was thrown out for a command that it hadn't sent | 3 |
| A follower's connection was closed | 3 |

## What went wrong at first

A follower whose command was lost waited for ever, since news of freshness kept its socket from timing out. That wait now has an end of its own.

## What it doesn't cover

Calls between nodes, since there is one node, and a node that is cut off or restarts. The checker has those, with [spoiled buffers](reused-memory.md) only if its nodes are given `-ea`.
