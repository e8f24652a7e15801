# The limits after the fixes

A model designed, ran and wrote this. It follows [the tails on many machines](tails-on-many-machines.md).

## The questions for separate machines

The one machine at hand was full of other work, so no wait on it could be laid to the product.

1. Thirteen replaces once gave 6,680 findings, which were put down to a model that wasn't told of the uploads. Does a model that knows of them find a wrong answer, at full size?
2. Why do new processes refuse lookups under the mixed load?
3. Why do edits wait for half a minute after a power cut at all nodes?
4. In surges of 1.5 and 3 times the peak, does a quiet tenant stay within the guards, do refusals come in 50 ms, and does any connection close or any node exit?

## The machines

Twenty-one shared virtual machines ran 4 store nodes (three with a pointer node), 2 committers, 2 builders, 8 serving nodes, 3 generators, an observer of the large table and a sender. The sender had 8 cores, and the others 4.
Their links are tunnels on their own cores, and their processors differ by up to a factor of two. The load was the mixed one through the Java client, on 24,000 tables beside one of 300 million rows.
[The scripts](../experiments/spread/README.md) were those of the earlier runs. The builds, from b7e2784f on, also counted each second what the client sent and why a lookup failed. It took 67 core-hours.

## 1. No answer was wrong in 13 replaces

The observer's model knew of each upload. It checked 21 million answers of the replaced table, and the generators 224 million of the others. None was wrong or lost.

The model also judged each answer at once, as one that wasn't told would. That gave 11,310 findings, and each of those answers proved right once the upload's version was known. So a model that isn't told makes such findings by itself. The old run's own answers are gone, and can't be judged again.

In a later run we launched too late, and the benchmark called one upload's base wrong. The observer was 8 s late, so its model was told at second 176 or later, and the sender had started at 175.0 and takes 0.8 s to open an upload. The base was 67 versions, or half a second, before the model's. No row was wrong.

## 2. It was moved tables, and not new processes

In the first minute of the first and the last run, new processes refused no lookup, and their slowest batch in the first took 0.5 s. Taking copies from a busy table gave the signs of the old runs.
[The client](bugs/busy-table-that-moves.md) and [the forwarding](bugs/forwarded-reads-one-by-one.md) are mended. The run on 20 serving nodes was not repeated.

[A restarted node on starved cores](bugs/reads-16.md) still fails its first forwarded lookups.

## 3. After a power cut

One cluster lost power four times under the load, with [the client's bound over HTTP](bugs/lookups-flood-loading-nodes.md) off and on in turn. None of 184 million answers was wrong or lost.

| Seconds | Off | On | Off | On |
|---|---|---|---|---|
| From the launch until the last serving node is ready | 26 | 14 | 40 | 13 |
| From the cut until lookups have their whole rate for good, about | 50 | 20 | 62 | 18 |
| Until edits resume | 15 | 15 | 12 | 13 |
| Until no edit waits | 54 | 44 | 62 | 45 |

[The edits' backlog](bugs/edits-wait-after-a-power-cut.md) is still open. In the four cuts of an earlier run without the bound, serving nodes took up to 63 s, and four patches of the large table had no outcome in a minute.

## 4. Surges

`bench overload --pin 7 --rows 200k` ran on machines of 8 cores, with the flooded node on one. These are single runs of 5068b5f5 with this page's fixes. Each cell has 1.5 and 3 times the peak, and times are a p99 in ms.

| Flood | Goodput, % | Refusals | A quiet tenant's lookups; the guard is 5 | Its edits; the guard is 100 | Its requests that were refused |
|---|---|---|---|---|---|
| RESP | 70, 87 | 922, 5,374; medians 24 and 15 | 49, 16; on the flood's connections 803, 5,636 | 116, 25 | 181, 2 |
| The Java client | 120, 28 | 8, 8 | 14, 14 | 29, 25 | None |
| HTTP | 74, 73 | None, 2,228 | 1,876, 2,032 | 25, 14 | 0, 106 |
| Edits of 200 tenants | 86, 100 | 7,012, 10,027 | 4, 4 | 852, 672 | None |
| The same, resent after a second | 77, 114 | 9,634, 3,998 | 4, 2 | 1,737, 1,630 | 17, 6 |
| Edits of one table | 81, 96 | 5,636, 9,896 | 2, 1 | 520, 285 | None |

- **No node exited, no connection was closed in place of a refusal, and no answer was wrong.** 2,786 edits had no reply, and each of those had met the generator's own limit of 10 s, which is also the longest that a node lets an edit wait.
- **A quiet tenant misses the guards, and refusals miss the 50 ms,** as [before](bugs/waits-under-overload.md). Only the Java client's own refusals are prompt, and on slower machines their p99 at 1.5 times was 1.5 s.
- At 3 times, the Java client's generator sent 6.6 of the 8.8 million keys a second that were due, and its lateness counts against the goodput. The node went on answering 114% of its peak.
- Goodput varies too much to tell builds apart. In turn on one machine each, b7e2784f and this build had 66 and 105% against 87 and 65% over RESP, and 71 and 63% against 118 and 126% through the Java client.
  Over RESP at 3 times, refusals took 5 to 6 s in both runs of this build, and 1.2 to 2.2 s in three of the older. Its measured peaks were higher, and so were its floods. That was not traced.
- One more run never began, since a node found its port in use. We did not see what held it.
