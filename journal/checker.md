# The black-box checker

## The problem

The simulation tests the engine on fakes, with a model by the engine's author. Neither a misreading of the contract nor a
fault in Raft, the store, HTTP or the client would show there. So the checker was written from the API's description and
docs/ alone, and the server's source was opened only afterwards, to plant bugs.

## Options

These were reasoned, not built.

| Option | Why not |
|---|---|
| A general linearizability search | Every write is answered with its version, so the order needs no search. Copies are also allowed to be behind |
| One writer for each key | It makes the model trivial, and never races a patch, a condition or a batch |
| Taking the server's `changes` as the history | A lost edit would be missing from both sides |
| **Replaying acknowledged writes by version** | Chosen |

Edits that share a version have no stated order. The checker finds all the rows that some order allows, lets `changes`
choose among those, and holds every other read to that choice. Every write is retried until it has an outcome, so a
version without an owner is a violation and not a doubt.

A refusal has no version. It must be true of some version between the newest that any client knew when it was sent, and the
newest whose writes had all been sent when it came back.

Files are a function of a seed, and exports are recorded as a digest, so that uploads add little to a record.

## Where the checker was wrong

- The first run reported two uploads that counted too many overwritten rows. The model had forgotten a deletion as soon as
  an upload left it equal to the file, even one that raced with that upload or came back with a restore. The server keeps
  those as edits, and the docs allow either. They now count among the rows that may or may not be reported.
- Nodes restarted by the nemesis stayed in its session, and the kernel shares the CPU by session. That is the likely reason
  why one recovery took 130 s on a busy machine, since builders run under `nice`. They now get their own session, as with `up`.
- The test in `bin/test` began with the default 13 processes. On 2 cores of a busy machine a builder was still not ready
  3 minutes after all were killed. It now runs three processes with every role.
- One flipped bit in a file of megabytes would hardly ever be looked up, so a missing checksum would have passed. A third of
  the files now get one flip for each 512 bytes.
- Clients gave up on an edit after a second or so, and never heard what a node says when it gives up after three. A planted
  bug got past them (the last below). One attempt in ten now waits 10 s longer.
- With three nodes that have every role, "all pointer nodes down" is all nodes down, and was reported as lookups stopping.

## Planted bugs

Each was switched on alone, in a copy of the server. The same copy with none switched on passed.

| Bug | Faults | Caught by |
|---|---|---|
| A delete that races with an upload is dropped | 6 pauses | `EXACT_LOOKUPS`, `EXACT_SCANS`, `CONDITIONS`, `UPLOAD_COUNTS` |
| Compaction forgets a deletion whose row is still in the base | 30 pauses | `EXACT_SCANS` and `UPLOAD_COUNTS`, only once each |
| A builder's merge drops outcomes | 30 pauses | `ONE_OUTCOME`, `KEY_REUSE`, `ONE_HISTORY` |
| A copy ignores the age of its last barrier | 4 long pauses | `HONEST_LABELS` |
| Checksums aren't computed on reading | 6 flips | `EXACT_LOOKUPS` |
| A copy one version short of `min_version` answers | 3 pauses | `TOKENS`, `FORWARD` |
| The retry of a cut upload takes a new base | 20 pauses | `REAL_TIME` |
| A swap without an answer is acknowledged | 3 outages of the pointer service | `SAVED`, `REAL_TIME` and six more. Missed at first, on three all-role nodes with impatient clients |

## What it found

An upload that was refused at its opening bound its key without its file, so another file under that key got the same 409
and not 422. It showed 8 times, and nothing was written in any. The server now waits 2 s for the rest of the file, and the
promises state the exception that remains. The check accepts the replayed refusal only if an attempt broke off or took over
2 s. That is a little wider than the exception, since a client can't see when the server stopped waiting.

Edits stalled for 4 to 10 s on five occasions when a pointer node was killed, and once for 24 s after a store node was,
while lookups failed too. The machine's load average was 100 to 300 on 32 cores. The cause wasn't established, and later
runs at a load average under 100 didn't show it.

## Runs

The one machine was shared with other work throughout, so stalls are rough. CPU time wasn't recorded.

| Commit | Where | Seeds | Faults | Violations | Stalls over 2 s |
|---|---|---|---|---|---|
| 28a91d3 | Loopback | 1 | 6 | 0, once the model was corrected | 0 |
| 2e45ddc | Loopback | 2, 3 | 50 | 0 | 6, up to 24 s |
| 035b830 | Loopback | 4, 6 | 118 | 4 reused keys | 3, up to 6.7 s |
| 209c6d0 | Namespaces | 1 | 20 | 0 | 0 |
| a686561 | Namespaces | 2 | 76 | 2 reused keys | 0 |
| 87722c6 | Loopback | 7 | 76 | 2 reused keys, within today's exception | 0 |
| eeeaabf | Three all-role nodes on SeaweedFS | 21 | 19 | 0 | 3, up to 10 s |
| 2be9f4e | Namespaces | 3 | 64 | 0 | 0 |
| 180e040 | Loopback | 8, 9, 10 | 98 | 0 | 0 |
| 2be9f4e | Three separate machines | 31, 32 | 103 | 0 | 3, up to 3.3 s |

Two more runs were stopped to ease the machine's load. They were never verified, and aren't counted. On the separate machines
a faulty start script left some nodes down after a power loss. The four power losses that hit, or may have hit, a stopped
node aren't counted either.
