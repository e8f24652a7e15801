# Full store nodes that restart stay unready

Names: try13-1
State: open

## Who found it

An independent tester, which is a model.

## How it showed

Two of three store nodes were full, and the third had 2 MB more. Edits kept coming, and got 507. After a restart the two stayed unready. Exports, drops and purges got 503, and the cleaner failed every round. Once the two had more room they were ready in seconds, and the table that was checked was whole.

It first showed under load with three nodes of equal capacity, which were killed in turn.

## Cause

A refused put stays on the node that had room for it. A node that starts is ready only once it has copied all that it lacks, and the room that is kept for that has a limit, while refused puts have none. With two nodes unready no miss is proof, and no listing is whole. So readers don't get from a folded pack to its segment's later form, and the cleaner deletes nothing.

On a disk of 64 MB one refused edit was enough. By the code, that is because a log grows by up to 1 MiB of zeros that are not claimed, which is more than such a disk keeps.

## Fix

None was tried, for lack of time. A full node can't simply count as ready, since it can't tell a refused put from a saved one that it lacks. It would have to list the names that it lacks, and vouch for all others.

## Cost

The outage lasts until an operator adds space. No loss was seen.

## Test

`StoreDiskFaultTest.fullNodesThatLackRefusedPutsCanBeListedAfterARestart`, expected to fail.
