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
Every call to the pointer service gives up after a fixed 3 s, and a node whose feed is silent for 3 s calls itself cut off. So answers that do come are thrown away, and most refused edits were refused as cut off. 
## A fix that didn't help

A third model made both limits follow the service's measured delay: three times the second longest of the last 30 s, and at most 10 s. It is [experiments/outages/patience.patch](../../experiments/outages/patience.patch), which applies to 7353bec2.
With it, an edit is saved in the simulation when each answer takes 5 s, and the real client gets outcomes through a proxy that delays each past its usual limit. On real processes it showed no gain, so it was left out.

These are the longest waits of an edit, in seconds, one for each run of `outages.py`. The clusters had three cores of a machine whose load was 110 to 300, and took 5 or 10 edits a second.

| The pointer nodes run for | Without it | With it |
|---|---|---|
| 30 ms in 1 s | 31 | 31 |
| 40 ms in 2 s | 30 | 31 |
| 120 ms in 1 s | 19 | 9 |
| 150 ms in 1 s | 7 | 27 |
| 0.5 s in 2.5 s | 30, 17 | 23, 25 |
| 1.5 s in 5 s | 9, 16 | 25, 20, 9 |

A wait of 30 s is the client's deadline. In the first two rows the members had far less time than the quarter of a core that each used before the fault.
In the last two, every run had one to five elections: a member's waits grow to 3 s at most, and only after two pauses within 10 s. The runs differ so much that a small gain or loss could be hidden.

A fourth model tried that patch with longer waits between the members: six times a pause, up to 9 s, and remembered for a minute. At 1.5 s in 5 s the longest wait was 13 s with one election, against 22 s with two for the plain 7353bec2.
That is one run each, on two cores of a machine whose load was over 100, and within the spread above. Edits still waited over 10 s, so it was left out too.

## Test

`SuccessionTest` has the rules for the waits. The whole case is timed, so it is only in `experiments/outages`. `StarvedPointersTest.editIsSavedThoughEachAnswerTakesFiveSeconds` is expected to fail. It runs in the simulation, whose stand-in for the pointer service gives up after 2 s.
