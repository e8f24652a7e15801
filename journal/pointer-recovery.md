# Restarting a Raft member whose disk may be old

**Problem.** Raft assumes that a member remembers its votes and its log. One whose folder was emptied or rolled back
doesn't, and can't tell. In a spike on Ratis 3.3.0, a wiped follower started without complaint, voted, and never caught up
under the sitting leader, which still counted its old acknowledgements. With log metadata off, a wiped member and a stale
one together lost an acknowledged write in 2 runs of 2.

## Options

Only the first and the last were run. The rest are reasoned from Ratis's source.

| Option | Why not |
|---|---|
| Restart on the old storage | Loses writes, as above. Ratis's guard covers only a log that is wholly empty |
| Restart as a listener, then promote | The stored configuration makes it a voter at once, and promotion skips the catch-up check |
| Keep the id, and block votes in an interceptor | The leader's match index never falls, so lost acknowledgements still count |
| A new id for each start, by membership change | Safe, and the first plan. It needs two configuration changes for each restart, each of which a crash can interrupt, and gives nothing toward a cold start |
| **Keep the id, and never reuse the storage** | Chosen |

## Joining

The member starts with Ratis off. It asks the leader to commit a barrier, which can only succeed on a quorum of the others,
and fetches the map as of that entry or later. It then starts Ratis on a fresh folder, from that image, in that entry's term,
as having already voted.

- Whatever it once acknowledged to this leader precedes the barrier, so the leader's match index is true again.
- A vote that it has forgotten went to a candidate whose log predates the barrier. That candidate still needs a vote from
  the barrier's quorum, whose logs are now ahead of it.

The cost is one transfer of the map for each restart: 0.7 s for 300,000 keys (36 MB) on a busy machine. In return, nothing
rests on Ratis's vote file, whose folder it doesn't sync. It doesn't sync the folder of a new log segment either, so the
state machine's flush hook does.

## Cold start

Each waiting member reports a random ticket and the end of its log. The most advanced member polls twice. Equal answers
prove a moment when all were waiting, after which no earlier group can commit. It replays its whole log, founds a new Raft
group from the result, and invites those tickets. A member that crashes gets a new ticket, so an invitation never outlives
the facts behind it. Every attempt has its own group id, so two attempts can't mix, and logs compare by era before term. A
running member stops when so many others have left that its group can't have a quorum again.

Treating every corrupt log as empty was the first idea. But a power loss can tear the last write on all members at once,
so the readable part of the open segment counts.

## A follower that falls behind

Ratis's own snapshot transfer doesn't sync what it receives. In its other mode, a follower whose leader dies in the middle
goes on refusing appends until it is notified again. So such a follower fetches an image and starts afresh, as in a join,
but with no barrier, because it has forgotten nothing.

The fault test found a livelock here. With a short log, the image was already older than the leader's first entry by the
time it was installed, and one member's folder reached its 88th run. Closing Ratis alone takes 1 s, and at peak load the
default log lasts only about 7 s. Members now put off purging, for a minute at most, while another is not ready.

## Evidence

`PointerFaultTest` races three clients on a counter across real processes, and checks each read and swap against what was
acknowledged before it began. The faults are a killed leader, a frozen leader, failing writes, a kill of all, and a kill
of a majority that is repeated in the middle of the cold start. Killed members get wiped or rolled-back disks.
Longer runs of 15 faults passed with three members and with five. As a check on the tests, we let a cold start go ahead
with only a majority, and `PointerRecoveryTest` failed.

These tests don't cover network partitions, or a power loss that drops unsynced writes.
