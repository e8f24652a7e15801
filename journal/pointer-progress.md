# A pointer member that is alive and does nothing

**Problem.** One `EIO` on `raft-meta.tmp`, on the only member whose log could win, ended Ratis's election thread. The member stayed a
candidate, Ratis called itself alive, and `RaftRun.failure` knew only two causes. With the leader dead, writes stopped in 5 runs of 5.

## Noticing

`ProgressWatch` asks one thing: has this member applied anything, while a majority runs and answers, and there is no leader or there are entries
to apply? It can't tell a stuck member from a sound one that waits for it, so both restart. Its patience doubles, so that a group on
an overloaded machine isn't restarted for ever. A stall under a leader gets three times as long, since a shared disk that hangs for some
seconds would otherwise have every member rewrite its snapshot just after.

## Getting out

| Option | Result |
|---|---|
| Stop and join again, as after a failed log | The first plan, dropped on paper. A join needs a quorum without the member, and a cold start needs all members. With the leader dead there is neither |
| Make the candidate a follower | Ratis has no call for it, short of forging a vote request or reflection. It mends one cause |
| Reopen the same folder | After a failed sync the page cache shows entries that the disk may lack, and Ratis would count them as synced |
| **Resume: check the log against what the process remembers, and write it anew** | Chosen |

The rule that a member never trusts its disk is there because a new process can't know what it promised. A process that has only closed Ratis does know: its
term, and its flush index. If the log reaches that index, and agrees with the last entry applied, this is the crash that Raft is made for. It starts as having voted for nobody.
The entries go into the new run's folder before its snapshot, which is what makes a run count, so a crash between loses nothing.

A member that has said that it waits never resumes, since a cold start rests on that word. After a failed log it resumes only when there is no
leader and a member is away. Otherwise a disk that takes a snapshot but no log would flap, and keep the others from a cold start.

## Numbers

On a shared, loaded machine. The script that stuck 5 times of 5 passed 3 times of 3, each write within its 8 s. `PointerDiskErrorTest` has the vote and
the log. In the two tests of a leader with a stalled disk, which wins its elections again, the watch now also restarts sound members once. That does no harm, and no good.

The checker's first runs, at a load of ten times the cores, showed two mistakes. A new run inherited the stalled time of the one before, and was restarted
80 ms after it began. And the first election of a cold JVM took longer than ten election times, so it now gets thirty.
