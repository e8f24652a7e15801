# Own workflows, beside Temporal

**Problem.** Uploads and propagation must be durable and resumable.

**Not measured here.** The figures are the vendors' own: about 50 ms an activity on Temporal Cloud, with a history capped at
51,200 events; 15 ms for three steps on Restate, lightly loaded; one PostgreSQL write a step for DBOS. A workflow for each
edit and copy would be 12,000 to 80,000 steps a second, inside a budget of 100 ms from edit to visible. Each would also be a
second replicated system to run, whose state can't change in the same atomic step as a table's pointer.

**Chosen.** Their principles, on the pointer store: idempotent steps, checkpoints, and an epoch that fences old attempts. An
upload's record is its state, its fence and the claim on its files, and one swap deletes it and moves the pointer.

Checkpoints are the raw parts and the finished base. A checkpoint for each data file was dropped: any one missing file needs
all the rows parsed again, and that is most of the work. Sorted runs aren't saved either. They are as large as the raw parts,
and depend on a column order that part 1 may settle late.

An upload in one request saves no raw bytes. Its client is still waiting and can send it again, and that spares the disk one
pass over the file.

## How the engine is written

It has to run in a seeded simulation. Options, all reasoned:

| Option | |
|---|---|
| Callbacks or state machines on one thread | Deterministic, but an upload's ten steps scatter over as many handlers |
| The JDK's internal `Continuation` | Reads well and is fast, but isn't public API |
| **Virtual threads that take turns** | Chosen. Blocking style, one task at a time, switching only at `await` |

A node gives virtual threads one carrier, so it is one thread in effect. The simulation hands a baton from task to task.

## Unknown swaps

The design called for a fence followed by a read. It turned out to need no code of its own. Every write has an idempotency
key (the node makes one up if the client sent none), and outcomes are in the snapshot. After an unknown swap the batch simply
starts over: either its new swap applies, which is the fence, or it conflicts, reloads and finds its own outcomes.
