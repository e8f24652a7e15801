# With one of three pointer nodes lost, restarting another stops writes

Names: restart-beside-lost-member, record-5, read-only-pointer
State: open

## Who found it

An independent tester, which is a model, from a limit in the project's own records. A model checked whether a fix is possible.

## How it showed

One pointer node and one store node were lost. Another of each restarted on its own sound disk, and edits got 503 until an operator acted.

A model showed the same with a pointer node whose folder had turned read-only before all nodes restarted. It exits at its lock, so the cold start waits for it.

An upgrade from 0.1.0 with one of three store nodes down stops in the same way (folders-4). A store without a mark is checked by its listing, for which no restarted node vouches while a peer is away, and the silent node may be the only one that has a mark.

## Cause

A restarted node neither votes nor counts as ready until it has caught up from the others.

## Fix

A restarted process now has [proof from the machine's memory](../proof.md). After a reboot there is none, and the wait remains, for this reason.

Say that a swap reached only the lost node and the restarted one, whose disk was then rolled back. The two that run are then in the very state that they would be in had the swap never happened. So a rule that lets them go on loses a confirmed write in that case. The same holds for an object on two store nodes. Five pointer nodes avoid it. A second model checked this argument. The other nodes' points of history are no way out: they trail the log, and the nodes that saw the swap may have been lost with the first machine. So the bug stays open for a machine's crash.

A read-only node could lend its log to a cold start, if it could start. That was weighed and not built. Without its exclusive lock and its `pid` file, `down` and `up` couldn't find the process; `up` couldn't open its log; and its other roles need a writable folder too. A writable copy of the folder ends the wait, with no force.

## Cost

A small file in `/dev/shm`, and one swap for each start without proof.

## Test

`ComebackTest` and `RestartsTest`. `ComebackTest.voterComesBackFromAPowerCutBesideALostOne` is expected to fail.
