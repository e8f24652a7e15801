# Starved pointer nodes had no leader for a minute

Names: starved-pointer-nodes, user-5
State: open

## Who found it

An independent tester, which is a model. A model made it repeat, and fixed it.

## How it showed

On cores that other work filled, the pointer service had no leader for 54 s, and kept starting Ratis anew.

## Cause

Every wait was fixed, so each guard took slowness for a fault.

## Fix

[The waits grow with a member's own pauses](../outages.md#all-pointer-nodes-starved).

## Cost

A starved member is as much later to replace a frozen leader. Edits can still stop for up to 12 s at a time, so the bug is only narrowed.

Another model traced that on a heavily loaded machine, where it was worse: with 30 ms in each 0.6 to 1 s, edits stopped for 11 to 27 s of 30. One of the three runs had no election and still stopped for 11 s. The members' event loops took up to 6 s over one task.
Every call to the pointer service gives up after a fixed 3 s, and a node whose feed is silent for 3 s calls itself cut off. So answers that do come are thrown away, and most refused edits were refused as cut off. Both limits would have to follow the service's measured delay. That was not built, since they also decide how soon a node that is really cut off hands its work on.

## Test

`SuccessionTest` has the rules for the waits. The whole case is timed, so it is only in `experiments/outages`. `StarvedPointersTest.editIsSavedThoughEachAnswerTakesFiveSeconds` is expected to fail. It runs in the simulation, whose stand-in for the pointer service gives up after 2 s.
