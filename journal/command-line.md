# The command line: builds, processes and uploads in parts

Timings here come from a 32-core machine that was loaded by other work (load average 35 to 160), so they are rough.

## Builds are folders named after their sources

A rebuild must not break running nodes, and a copied tree must run without Maven. Reasoned, not measured:

| Option | Why not |
|---|---|
| Run from `target/classes` | A JVM loads classes lazily, so a rebuild hands a running node a mix of two versions |
| Compare times of modification | Copying a tree or switching branches changes them |
| Build in `target/`, then copy | It races an IDE or a test run, and leaves classes that the linters then skip as up to date |

So the script hashes the sources, builds a copy of them, and renames the jars' folder into place. The price is a full
compile on every change.

## A pid counts only under a lock

A pid file survives `kill -9`, a restored disk and a reboot, and the number may by then be another process's. Matching the
command line fails on long class paths, which Java cuts at a page. The node holds two byte locks instead. The first keeps a
second node out. The second is taken once `pid` is written, and is the only one that `up` and `down` test, so that looking
never turns a starting node away.

## JVM options that looked harmless

**ZGC's initial heap.** We set only `-Xmx`, and assumed that an idle heap costs nothing. ZGC commits its initial size, a 64th
of RAM, as shared memory that a process's RSS doesn't show. On 128 GB that is 2 GB for each of 11 nodes, and a few idle
clusters brought out the kernel's OOM killer. Nodes now start at 128 MB. The soft limit of a third of the heap is reasoned, and
was not measured under load.

**Thirteen optimizing compilers on two cores.** `up`, pinned to 2 cores, one run each:

| | Ready after | CPU | Memory in all |
|---|---|---|---|
| Serial collector | 106 s | 213 s | 2.2 GB |
| Also the quick compiler only (chosen) | 45 s | 89 s | 1.7 GB |

That gives up peak speed on such a machine, by an amount that was not measured. Class data sharing is untried.

## `nice` does nothing across sessions

`up` gives each node a session of its own. Where the kernel groups processes by session (`sched_autogroup_enabled`), the
sessions share the CPU equally and `nice` only ranks threads within one. Measured with two busy loops on one core for 3 s:

| The second loop | CPU of the first | CPU of the second |
|---|---|---|
| `nice -n 10` | 1.16 s | 1.15 s |
| Also 10 in `/proc/self/autogroup` | 1.99 s | 0.24 s |

The guess that `nice` alone makes builders yield was wrong. We leave the group's weight alone for now, by reasoning: a
builder that is busy on 32 cores already spreads one session's weight over all of them, and on a shared machine a tenth of
that could starve it. If lookups' tails suffer during a replace, this is the first thing to try.

## Uploads are cut by the server's own code

A client that disagrees with the server about a stray quote would cut inside a cell and silently change rows. So the CLI
uses the server's header search, transcoder and record cutter, and each part spells out its separator and header. Files,
pipes, gzip and UTF-16 then take one path, through memory. Sending ranges of the file would save a copy, but would need a
second path for all the others (reasoned).

To resume, the CLI stores only the upload's idempotency key, under the file's inode, size and ctime. The cluster knows the
rest. A checksum for each part would also work, but a changed file should get a new base anyway.

Sending 2.4 GB to a server that discards it, two runs each (`curl` took 2.0 s):

| JVM | Wall | CPU |
|---|---|---|
| Serial collector, the HTTP client's 16 KiB buffers | 7.4 to 8.1 s | 16 to 17 s |
| 256 KiB buffers | 6.8 to 7.2 s | 14 s |
| Also the parallel collector and huge pages (chosen) | 3.7 to 5.3 s | 12 to 13 s |

Counting lines for error messages is half of the Java time that is left. It runs on the sending threads.

## Each command on a small and a large table

Whole commands in seconds, single runs on a busy machine (a load of 45 to 70), with every node's heap capped at 512 MB:

| Rows | upload | again | gzip | dry run | undo | restore | put | get | history | export | inspect |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 2.6 | 1.9 | 2.1 | 2.1 | 1.7 | 1.6 | 1.8 | 1.9 | 1.8 | 2.2 | 1.8 |
| 10M | 5.5 | 3.7 | 5.2 | 6.0 | 2.0 | 1.8 | 1.9 | 1.8 | 1.6 | 3.5 | 3.1 |

The first try of this found the slowest by far: the large export never ended (bugs.md). What is left is mostly the command's
own start, about 1.6 s here. A class-data archive should cut that, and hasn't been tried.

With heaps of 256 MB, an endless line, a gzip bomb of one line, deep JSON, 100 MB of JSON and a huge RESP length were all
refused within 1.4 s. A gzip bomb of a billion blank lines ended the builder, probably by its 20 threads' buffers; with 512 MB,
the least that a builder is given by default, it was refused in 2.5 s.
