# A join that can't be committed voids a sound pledge

Names: join-that-cannot-commit
State: open

## Who found it

An independent tester, which is a model, by reading. Another model showed it with three members in one process, and not on separate processes.

## How it shows

One voter's disk hangs, and another voter's process restarts before that is noticed, within about 0.9 s. The restarted one then waits as after a power cut. Writes stop until the hung node works again, with an empty folder if need be.

## Cause

The hung voter still counts toward the leader's quorum, so the member asks to join. The leader logs its new run, and can't commit that. A later run in any log, committed or not, voids the member's pledge.

## Why it stays

No fix was tried, for lack of time. The member could note in its pledge that the later run is its own and never began, but that changes the rules which experiments/proof has checked.

## Test

`PointerStallTest.memberResumesThoughItsJoinMetADiskThatHadJustHung`, which is expected to fail.
