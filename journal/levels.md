# Upgrading one node at a time

A model designed and built this, and wrote this page. The machine was shared with seven others' builds and tests.

## The problem

All four upgrades so far needed every node stopped, and only a backup led back. Nodes compared one string of versions for equality. That was the only safe rule, because `Cbor`
dropped unknown fields: an older node would have ignored a new guard in a call, or erased a new field when it rewrote a record.

The first release with levels is the older side of the next upgrade, and can't be mended by then. So most of the design asks what *it* must do beside a release that doesn't exist yet.

## The argument

Enrolment alone can't be the proof. A node may be started in the older release after it has enrolled the newer, and the level may rise before it says so. Asking every node at the last moment only narrows that window.
So enrolment is there to spare the operator an outage, and safety rests on two other facts:

1. A mirror takes no change from the rise onward, unless it speaks the level. Such a node is then exactly a node that is cut off, which every invariant already allows for. It also exits.
2. A node that knows of the rise calls with, and answers to, only the levels from there up. So nothing of the new level is sent to one that can't read it.

The simulation has the first and not the second, and the promises hold there while older nodes go on taking calls.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where the level lives | A record of its own, whose shape never changes | A field of the members' record. An older node must be able to read the very change that shuts it out, and that record's shape will change. Backups also leave it out |
| The handshake | Ranges that overlap, narrowed from below by the known level | Equal levels: nodes hear of the rise at different times. Refusing a caller whose known level is below one's lowest: a command or an empty node knows none yet, and could never learn it |
| Old records with fields that were given up | `Cbor`'s version byte went to 2. Version 1 is read as before, and only version 2 is strict | A list of the fields that each of five releases had and today's lacks. The archives hold only common records, so a forgotten field would have shown at a user's upgrade |
| A release that is too new for a stopped cluster | It refuses | Raising the level at the cold start, as for data from before levels. That would close the way back without anybody's word |
| A node that is down at the finish | It counts by what it last enrolled | Requiring every node to answer, which adds no safety |
| A following backup of the older release | It exits when the level rises, so that its supervisor starts the newer | Refusing the finish after a recent backup by the older release. The manual's first step is such a backup |
| A backup's level | The number after the magic, and a new chain at the rise | A field in the header, which an older release would have to decode in order to refuse |
| Kubernetes | `RollingUpdate`, with a `preStop` that waits until the node is safe to stop | `OnDelete` with printed orders, which needs the command to run inside the cluster and `kubectl` outside. Readiness alone, which knows nothing of a table's only copy |

The store's calls already had a version in their paths, but an unknown path got 404, which is also its word for "no such object". It now gets 400.

An interrupted restart could leave a node that was still stopping. The next run took it for one that was starting, and gave up ten seconds later. It now starts a node whenever it finds it gone.

## The listing of shapes

Records are listed by reflection, from every call, every family of the map and every type that is given to `Cbor`. Hand-coded messages have no shape to reflect on, so the listing takes, from the class files,
the sequence of fields that each method writes. A renamed method then changes the listing too. That is the price of not relying on an author to remember a version number.
It sees no change of meaning, and no bytes that are packed into an array by hand, such as a row file's. The checker's upgrade and the frozen archives are there for those.

## The proof

The older build was 0b212b83. The newer was that commit with [reading the past](../experiments/past/README.md), whose level 7 adds a record, a field of a call and a rule of the cleaner.
Each run had three cores of the shared machine for all its nodes and its load, so the checker's rates were divided, and all but the first run had no optimizing compiler. None was at full size.

| Run | Nodes | Steps | Wrong answers | Failed calls of the Java client | Longest edit in each step |
|---|---|---|---|---|---|
| `upgrade`, a sixth of the load | 3 with all roles | Forward, back, forward, finish | 0 | 0 | 0.56, **1.86**, **1.08**, 0.73 s. Before any restart: 1.70 s |
| `upgrade`, a fifteenth | The same | The same | 0 | 0 | 0.38, 0.25, 0.55, 0.27 s. Before: 0.48 s |
| The same on the freeze's code of an hour later, beside a linter | The same | The same | 0 | 0 | **1.52**, **1.07**, 0.79, 0.24 s. Before: 0.37 s |
| `upgrade_under_faults`: 7 pauses, 5 kills, and each command killed | The same | The same | 0 | 0 of the steady client's | 3.92, 0.71, 0.70, 0.51 s |
| `upgrade` of `check-hosts`: 16 cuts, and kills in place of stops | 5 hosts, restarted on the command's orders | The same | 0 | Not judged | Stalls of up to 3.9 s, in cuts |
| [Kubernetes' controller](../experiments/rolling-update/README.md), with TLS | The manifests' 10 | Forward, finish | 0 | 0 | **1.10 s** once, and else at most 0.58 s |

The first four had a backup following and eight uploads in parts open throughout. In the first, three JVMs' compilers filled the cores, and edits passed a second before anything was restarted.
So the bound of 1 s was met in one run and missed in three, all on starved cores. In the third run, every edit of the workload that took over a second had been sent to a node in its first six seconds, and the longest took 2.4 s.
So the time goes to cold code on the node that returns, and not to the hand-over of the one that stops. A run on a calm machine is owed. No run had systemd or a container.

Under faults the command gave up twice, when a node that it needed had been killed, and succeeded when it was run again.

The first check of the client was wrong: it counted lookups that the workload makes on purpose for a version to come. It now excuses only those whose version no reply had shown, and the records were judged again.

The pointer service's tests, run beside one of these, found [a deadlock in Ratis's close](bugs/pointer-member-hangs-as-it-stops.md).
