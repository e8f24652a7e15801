# A join that couldn't be committed voided a sound pledge

Names: join-that-cannot-commit
State: fixed

## Who found it

An independent tester, which is a model, by reading. Another model showed it with three members in one process, and a third fixed it.

## How it showed

One voter's disk hung, and another voter's process restarted before that was noticed. The restarted one then waited as after a power cut. Writes stopped until the hung node worked again.
The same followed if either of the two others died between the request and its answer.

## Cause

The leader logged the member's new run, and the member never learned that this run was its own. A later run in any log, committed or not, voids a pledge.

## Fix

A member raises the run in its pledge before it asks, and sends that *claim* along. The leader grants the next number only if the claim covers it. Any other join skips 2³² numbers, and so begins a new *series*, which no claim from an earlier one reaches.
Only one pledge is ever in a series, since its holder replaces it before promising more.

Leaving the run as it is would have been simpler. But a copy of the pledge in [a virtual machine's snapshot](resumed-vm-rolls-back-the-proof.md) would then stay good across joins.

Spin [finds no fault](../proof.md#the-model) with the new steps, and finds one if a claim is granted across series.

A second way to lose the pledge turned up beside this one. If all members had reported, but one took over half a second to give its word, the member gave up resuming and waited for a cold start. It now asks again.

## Cost

Such a snapshot's copy gains one run with each request that the leader never logs, and so can catch up with its series. That needs a leader with a quorum that answers polls and then no join.

## Test

`PointerStallTest.memberResumesThoughItsJoinMetADiskThatHadJustHung` and `ComebackTest.memberKeepsItsPledgeWhileAWordIsLate`. Each fails without its fix.

On real processes, a joining voter and a follower were killed as the join reached the leader's log, and the first was started again. Writes went on after 9 s, where without the fix none did in 90 s. Each was run once.

The first was an expected failure before, and on starved cores it passed in 8 runs of 14, which failed CI. Its "hung" disk was a lock of one run of Ratis. After 30 s the member started Ratis anew, which freed it, and it then raced to commit the join.
Now the join's own entry brings the fault on, and the member is stopped.
