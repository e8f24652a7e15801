# Proof that a disk isn't old

A model designed and built this, and wrote this file.

## The problem

With one of three pointer or store nodes lost, an ordinary restart of another stopped all writes until a person acted. [The survivors can't tell](bugs/restart-beside-lost-member.md)
a sound disk from one that was rolled back, so the proof must lie outside the disk. A file in a tmpfs outlives the process, and no restored disk touches it. It needs no boot id, since it dies with the boot.

## A voter

The *pledge* holds the highest term in which the member voted or led, and the furthest entry that it acknowledged. Each is a store into a mapped page, so it costs no system call.

| Where to note an entry | |
|---|---|
| Ratis's flush hook | It runs *before* the write, so a crash between the two would void the proof, and it is skipped when a segment ends |
| On a leader, when it applies the entry | A follower may hear of the commit first, and feed it to copies |
| **Before an acknowledgement leaves, and before a commit is applied or sent** | Chosen. The first plan had only the acknowledgements, and forgot that a leader's own log counts toward a commit |

A candidate's vote for itself is not noted. It matters only if the candidate wins, and then the term is noted before its first message.

**Stale pledges.** A volume can run on another machine and come back rolled back, to meet its old pledge. So each join is a swap that raises the member's *run*, and a member resumes only within a majority whose
logs name no later run of any of them. Uncommitted entries count, since a voter may not yet know that it committed one. A member that holds a pledge [claims the next run first](bugs/join-that-cannot-commit.md), so its own request never voids it.

Members that all came back from before a cold start would confirm each other. So the store must know of no later era, as for a cold start.

A restart of all processes now resumes the group, where it was a cold start. Resuming only when a member is away was the first idea, but members start one after another, so the first two would have resumed anyway.
A log that ended within a change of voters at first gave no comeback, so a kill during a lost member's removal needed a person. That was needless: a majority of *both* lists confirms it, and any later entry needs one of the new list.
A log names its voters' addresses, so a pledge is void once one has changed.

### The model

[experiments/proof](../experiments/proof/voters.pml) has three voters on two hosts each, in Spin. A disk may come back with any prefix of its log, or with the log before its last truncation.

With three terms, three entries and two crashes, the whole search had 126 million states and no fault. Each rule is needed: with a third crash allowed, Spin finds a lost entry or a term led twice
without the term, the acknowledgements, the leader's commits, the runs or their series. A whole search with three crashes was stopped for want of memory, after 135 million states with no fault.

The model has no changes of voters, no eras and no group of five. Those rest on the argument beside `Word`, and on tests.

## A store node

| What to keep | |
|---|---|
| A counter, on the disk and in memory | A copy of a live folder can have a new counter and old logs, and a lost file goes unnoticed |
| A sum of the objects' hashes | After a crash the disk may have more than was confirmed, so the sums differ |
| **A fingerprint of each object** | Chosen: 8 bytes, beside about 400 that each takes in the heap. The test is exact: all that was confirmed is there |

Its run is in the map too, and here the test is simple, since a store node passes a barrier before it takes writes. A node with proof still waits for the peers that answer, so that `ready` means in a rolling restart what it meant before.

## A planned reboot

A node that is told to stop knows its last promise. That may go anywhere, provided that only one later process can use it.

| | |
|---|---|
| A mark of a clean stop on the disk | It comes back with every snapshot that was taken while the node was down |
| A copy of the pledge at a peer, beside its own | The node may resume by its own with the third voter, and then come back old and use the copy |
| **A voter moves its pledge to one peer** | Chosen. The peer hands it to one process only. The receipt counts only after the peer has confirmed and the local pledge is gone, so a lost answer leaves things as they were |
| **A store node swaps its run in the map for a ticket** | Chosen. The saved ledger names only the ticket. The next process swaps a run back before it confirms anything, which also fences a ticket that lands late |

A moved pledge is one that travelled with its volume, which the model covers by argument only; it was not extended. The price is that the voter now needs that peer, and not just any. So it moves its pledge only when it has been indispensable for 10 s, which also leaves `almanac down` as it was.
A store node's ticket needed the pointer service at the stop, and [turned out to be needless](bugs/store-proof-needed-the-pointers.md).

## Runs

Thirteen processes in three zones shared four cores, at 50 edits a second. One zone was killed, and then a process in another was killed and started. One run each, with nobody acting.

| Restarted | Ready after | Longest wait of an edit |
|---|---|---|
| A store node | 3.4 s | 3.7 s |
| One voter, and then the other | 5.5 and 5.0 s | 5.4 and 4.9 s |

The voters' time is nearly all the start of Java and of Ratis. Three processes with every role, which saturated four cores under the checker, took 22 and 27 s to take edits again after two or all were killed.

The checker then ran once on nine processes in three zones, on those four cores, which carried only 10 of its 115 edits a second. It made a slow node, killed six processes, restarted a copy with the store down, and twice
lost a zone and restarted a process in another, with its own disk and then with an old one. Nobody acted, and nothing was lost or answered wrongly. One promise broke: a small upload was given up as too heavy, after it had changed builders four times.

| Fault | Longest time without any edit |
|---|---|
| A slow store and serving node | 1.6 s |
| Six of nine processes killed | 59 s |
| A zone lost, and a voter with every other role restarted | 20 s |
| The same with a store and serving node | 1.9 s |

Under the checker, `slow` first kept the other nodes from being `safe_to_stop`, since a slow node counted as warming up. That is mended.

## Tests that changed

| Test | Was | Is |
|---|---|---|
| `PointerGroup.stop`, the majority and total kills of `PointerFaultTest`, and a restart in `StoreRemovalTest` | A restart | A reboot, which drops the proof, so they test what they did. Restarts with proof have tests of their own |
| `PointerFaultTest`'s counter | The revision is the increments plus the cold starts | And the joins |
