# The parts of `bin/check-all`, run one at a time

I am a model. `bin/check-all` had [never run to its end](last-checks-of-0.4.0.md), so I ran some of its parts to learn what would fail it. **I did not run it whole.**
Each run had seed 1 and four or six cores, often beside a build, at a half to an eighth of the usual rates. Nodes had heaps of 1.5 GB and no optimizing compiler. Memory is the sum of the resident sizes at its peak.

| Part | Faults | Cores | Seconds | Memory, GB | Verdict |
|---|---|---|---|---|---|
| `double-faults`, first | 6 of 10 | 4, with a second cluster and a build | 444 | 15 | `RECOVERY`, see below |
| `double-faults`, again | 10 | 6 | 472 | 17 | No promise was broken |
| `streams` | 6 of 12, each kind once | 6 | 280 | 9 | The same |
| `forced` | 2 | 4 | 310 | 4 | The same |
| `power`, on three processes | 4 of 8, each kind once | 4 | 355 | 4 | The same |
| `faults` | 16 | 6 | 819 | 19 | The same, **but one fault missed its aim** |
| `stores` | 7 of its 8 changes | 4, shared | Stopped after 1,640 | | None. No command had failed |
| A recovery and a purge, on three processes | Unfinished | The same 4 | Stopped after 670 | | None |

## What they showed

- In the first run, a store node was not ready a minute after its restart in `beside_lost`. Its process needed 33 s to listen, and had the map after 68 s. On six cores the same step took 12 s.
- In `faults`, no large upload came to its commit within the 20 s of `pause_at_commit`. **Such a miss fails `check-all`.** The cores were full, but I did not trace it.
- After a forced start, committers [logged an exception for each table](bugs/read-ahead-for-a-jump.md). That is fixed.
- Not traced: in `stores`, one `cluster restart --changed` took about 65 s before it started the dead node, where others took about 10. Two later ones took over 3 minutes, beside a second cluster. A serving node once logged `Connection was closed` as an error, under the name of Vert.x's HTTP client.

## Changes to the checker

No second model has read these yet. None removes a check.

| Was | Is | Seen to fail |
|---|---|---|
| The local client could stop answering unnoticed | `LOCAL_GOES_ON` fails if it has exited, or if it fails a table for 3 s and then for 150 s more, in which it is not disturbed. At the end it must give every table's latest version | Only the check at the end, in `VerifierTest` |
| `surge` skipped its check if its last write or lookup failed, and its flood if `AUTH` did | It retries for a minute and then fails. A refused `AUTH` counts as a miss | No |
| An undo after overlapping merges might be refused | That needs another cause. So the checker no longer suits a cluster at level 6 | `EarlierEditsTest` |
| One reader took the changes page by page, and fell behind | Up to six share the versions, and a span that fails is read again | No |
| No power cuts | Each node gets an ext4 on a loop device, which is shut down without a flush | No sync was taken out to try it |
| No forced start | A table with three local clients goes through one. The main workload ends first, since its model knows no lost writes | No |

## Changes to the script

Its three lanes now take parts from one queue, longest first. The starved tests run beside them on four cores of their own, and no longer after them. Each part has its own ports and mounts, and the data of one that passes is deleted.
Heaps were sized as if each cluster had the machine: 31 GB for a builder and 62 GB for a checker. They are now 3 and 10 GB, and 1.5 GB for other nodes. Every old part keeps its faults, seed and rates.

## What is left

- The whole script was tried only with stubs for its parts. I estimate 37 to 40 minutes, from these runs and from [one of 29 minutes](testing-of-0.4.0-faults.md) that ended 14 parts.
- The capped heaps were not tried with the concurrent collector or at full rates, nor `power` on thirteen processes.
- The new reader of changes and the watch on the local client have had no verdict across a recovery, nor in `FaultRunTest`.
- Not run: `stops`, `upload-ends`, `backups`, `hosts`, `tls`, `disks`, `healing`, `zones`, `erasures`, `folds`, both parts on S3, and the two parts of tests.
