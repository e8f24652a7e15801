# Uploads that kill builders, and builders that fail uploads

**Problem.** An upload of 5,000 one-row parts with a header of 500 KB killed one 2 GB builder after another, since an accepted commit was resumed
without end. A builder with a broken scratch disk stayed ready, and refused an upload that the other could have finished.

**The memory.** Each part's spill kept its own header and schema. They now share one, and the same upload commits on the same heap. That mends one
cause, so attempts are counted too.

## What counts as an attempt

| Count | Why not |
|---|---|
| The epoch | It rises every second while the store is down, so an outage would refuse every upload |
| Takeovers | Two builders that can't see each other take an upload back and forth |
| **Processes that have taken it on, and failures of a builder's own** | Chosen |

The record holds a list of ids, so a swap that is sent twice counts once. A builder that said that it was stopping is struck from it. From the third attempt on
uploads run one at a time, or one that only ran beside the killer would be refused with it. The fifth builder only writes the refusal.

The first version counted every failure of a bad disk. With the sound builder restarting, it used all four attempts in four seconds. Now none
counts while a sound builder is away.

## Telling the others

A ping's percentage is for the whole node, and would take a combined node's tables from its committer as well. A second ping would double them.
A record in the map costs nothing until a disk fails, and every node mirrors it. An unsound builder only comes last: if all are, small uploads still work.

A small test file can pass on a disk that fails large ones, so a real failure counts for 30 s. A full disk leaves a node ready, since disks tend to fill together
and a load balancer would then drop every node.

## Builders that only seemed down

With six builders on starved cores, a small upload passed through five processes, of which none had died of it, and was refused. A process that has lost the upload can't strike itself from the
record, since that would fence its successor. So from the second takeover on, the new builder asks the others for their attempts, and strikes those whose process lives.

A restart can't be told from a death that the upload caused. But an upload of up to 4 MiB of records can't exhaust a builder, so it gets twenty attempts. It keeps a bound because of bugs that end a process at any size.
