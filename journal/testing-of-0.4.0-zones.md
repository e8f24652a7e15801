# Testing remote zones, and the look beside a put

A model that wrote none of this code tested it on real processes, and wrote this file. It had three cores of a shared machine. Each case ran once or twice. The scenes are in [the rig](../experiments/zones/README.md).

## Found

Both are fixed.

- [A remote node went back in versions after a run from another folder](bugs/remote-node-returns-to-its-first-folder.md). With the fix, the same scene's second run answers nothing.
- [`remote_zones` took names that no zone can have](bugs/remote-zones-that-cannot-exist.md).

## Two arguments, read against the code

**[The look beside a put](bucket-in-one-call.md).** There is one new order of events. A look sees the mark, the server loses its volume, and the put lands at its first attempt, all within 250 ms. The edit is confirmed, even if a second look
misses the mark, and is lost when the volume returns. No restart is that quick, but a proxy that switches to an empty server is. 0.3.0 refused that edit, but had the same hole at the switch back. A takeover by a second group gains no new order.
This was not run. [The promises](../docs/promises.md#what-the-promises-assume) now state the assumption.

**[A restart in a cut](remote-zones.md#a-restart-in-a-cut).** It needs every other run either to replace the proof or to wait a minute. A run from another folder did neither. Three ways remain by reading, and the promises now state them:
two processes of one node at once, a run whose settings don't make its zone remote, and two machines or containers with one name and one `/etc/machine-id`.

## What held

| Scene | Tried | Result |
|---|---|---|
| `two.py`, twice | Two remote zones. In a cut: columns renamed, added and removed, an approved review, a table dropped and made again, and a purge | 12,375 answers equalled their versions' exports, and no node went back |
| The same | A restart in the cut on an old disk | It answered for tables that hadn't changed, and forwarded the others to its neighbour. Alone in its zone, it gave 503 |
| The same | A restart in the cut on an empty disk | 503 until the cut ended, even beside a neighbour, and also once its old disk was back |
| The same | `almanac enrich` with a local folder, in a remote zone | 595 events, none wrong or failed, and stale in the cut. The purged row left its folder and the nodes' after the cut |
| `leftovers.py`, with and without shards | A cut while a new table crosses. Then purges, reboots of home and of a remote node, and a dead neighbour | The new table gave 503, or `table_not_found` on a node that seems not to have heard of it. No purged row stayed after the cut |
| One machine | `cluster restart --force` and `prepare-stop`, under lookups | No wrong answer |
| The same | A recovery into a cluster with a remote zone | Both remote nodes answered from their own copies, at the new version |
| The same | Another role in a remote zone, at `init` and at `add`; no serving node at home; `remote_copies=0` | Each refused, with its reason |

With two remote zones that reach each other while only one reaches home, a node that restarted in the other forwarded a lookup there before its own copy had loaded. It got a newer version there, so by the rule that no node goes back, its own copy can't answer for that table until it catches up.

## The checker

`bin/check run --layout remote --slowdown 5 --duration 130 --seed 8 --kinds KILL,PAUSE,EMPTY,ROLL_BACK,RESTART_IN_OUTAGE,PURGE` broke no promise in 7 faults and 10,357 lookups. Its cores were overloaded, so its times mean nothing.
An earlier run with seed 7 and all kinds has no verdict. Its second fault was a recovery into 13 more processes on the same three cores, and the tester ended it three minutes into that. Both ran before the fixes.

## Not tried

An upgrade between two releases with a remote zone: `cluster upgrade` ran, but had nothing to restart. A remote zone on a bucket, many tables, and three zones at home.
