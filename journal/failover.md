# Failover in two seconds, and the cold start

**Problem.** Edits must go on within 2 s of any one node being killed or frozen at peak load. That had been timed only at 80
edits a second, and runs on an overloaded machine had shown stalls of 4 to 24 s. `bench failover` now times every edit through
each fault, and through the node's return.

## What was slow

The first run had 20,000 tables and 2,000 edits a second, on a shared machine at a load average of 50. Eleven of twelve faults
cost at most 1.3 s. The twelfth was not an outage but a return: a restarted committer took half of the tables back at once, with
no compiled code and no caches, and edits waited 2.2 s.

Now a committer answers a ping with the percentage of its tables that it wants, which rises over 10 s. The node says it, and not
each caller, so that all agree on who writes a table. That gave 1.7 and 1.8 s, but at a load average of 100, so the two don't
compare. What is left seems to be the clients: they send the new process its full share of requests as soon as it is healthy.

At the full load, on a 32-core machine that ran nothing else (de22808):

| Longest wait, s | Killed | Frozen |
|---|---|---|
| Pointer leader | 1.09, 1.20 | 0.96, 1.40 |
| Committer | 0.72, 0.85, 1.15, each at its return | 0.81, 0.95, 1.04 |
| Store node | 0.46 | 0.07 |
| Follower, builder, serving node | At most 0.16 | At most 0.05 |

Shorter election timeouts were not tried. Ratis's leader gives up after one longest timeout without a majority, so they would
turn pauses of 0.3 s into elections.

**The long stalls.** They came back whenever the machine was short of processor time. At a load average over 100, a killed
committer cost 7 s and a frozen leader 3.6 s at half the load; at the full rate of edits, they waited 11 s with no fault at all.
Even at 300 edits a second, a committer's return then cost 2.6 s, the only one of twelve faults to miss.
Clients that resend after silence add to the load. The 24 s stall itself was not reproduced, and no cause particular to
store nodes was found.

**Partitions.** The stalls of about 3 s on separate machines match two constants: a committer that lost the pointer service
stayed "fit" for 3 s, and a swap gives up after 3 s. It now reports itself after 1 s. Its calls move only if it says so twice
while another committer is fit, because in an election all lose the feed. This was tested in the simulation only.

## Acknowledging only what is synced

| Option | |
|---|---|
| Ratis's `compose` | Makes each append wait for the last one's sync |
| Hold the reply until the flush index reaches the entry | Until a queued truncation has run, that index counts the entries that are to go |
| **Keep replies in order across streams, then check the flush index** | Chosen. One stream is in order anyway, so the usual round waits for nothing more. That is reasoned, not timed |

Ratis has no hook there, so the transport is given a proxy of the server.

## Cold start

It is bound by the processor. On 2 cores of a busy machine the 13 processes took 64 s, and used 125 s of processor time. A node
loads 5,700 classes, and a pointer node 9,300. The founder's first start of Ratis takes about 3 s, and the others' follows it.

Waiting made it worse. Each node asked each pointer node who leads 40 times a second, and pinged and probed 33 times more, all in
code that was not yet compiled. Even when ready and idle, a node took 0.13 of a core, so the cluster took 1.7. Where `nice` has
an effect, a builder gets a tenth of a share of what is left, which would explain the one that wasn't ready in 3 minutes.

Nodes now ask every 300 ms after 3 s, ping nobody before their first barrier, and ping committers and probe stores once a second
while they don't use them. On a crowded machine builders run without `nice`.

| Shared machine, one run each | Before | After |
|---|---|---|
| 2 cores: until ready, and processor time | 64 s, 125 s | 45 s, 87 s |
| 4 cores | 23 s, 85 s | 17 to 18 s, 62 s |
| Load average | 78 to 88 | 26 to 43 |

The load differs, so part of that gain is the machine's. A cluster that has just started still idles at over one core, spread over
timers and short calls. With 100,000 tables on the quiet machine, all were ready 16.9 s after `kill -9`.

**Class archives lost.** Side by side in one start, with ZGC, a node without an archive used 8.6 to 9.8 s of processor time, one
with a CDS archive 7.7 to 7.8 s, and one with Java 25's AOT cache 7.6 to 8.5 s. Pointer nodes went from about 17 to 12 s between
two starts. But an archive takes a training run and 5 to 7 s for each build, 45 to 66 MB, and a second one for the other
collector. A fifth of the time did not seem worth that.

## The leader's death, traced

On 35 machines under the load, during replaces, with pointer nodes of 2 cores and Ratis's election log on. Four faults cost 1.5, 2.5, 2.8 (kills) and 1.4 s (a freeze), so the old
waits came back at once. The earlier guess was that the replace competes with the backlog. The log showed something else:

| Part | Seen | Why |
|---|---|---|
| Noticing | 365 to 691 ms, for a timeout of 300 to 450 | Ratis sleeps a whole timeout and only then looks at the time of the last message |
| The vote | 120 and 200 ms; 350 when the first candidate had the shorter log; 500 after a split vote | Nothing orders the candidates |
| From the vote to the last edit's answer | 0.7 to 1.6 s | The new leader has never run a leader's code. Past 0.5 s clients also send every edit again, over new connections |

| Change | Longest wait of an edit, s: killed | Frozen |
|---|---|---|
| None | 1.5, 2.5, 2.8 | 1.4 |
| `Succession`: followers compare silences and logs, and the right one stands. It did so after 191 to 272 ms for a kill, and 349 to 395 for a freeze | 1.2 and 1.6 where the successor had never led, and 0.47 where it had | 0.98, 0.98 |
| `Succession` alone, on a smaller cluster with the same edits and a fifth of the lookups | 0.57 where the successor had led; 28 where it hadn't (*), and 52 for the next kill, into that backlog | 5.2 (*), 9.0 (*) |
| And `Rehearsal`, on those machines | 0.72, 0.83, 0.87, 2.6 (*) | 10.6 (*), 18.9 (*) |

The least that this design allows is the silence (0.2 or 0.3 s), a vote and a round (0.05 s), and the backlog. The 0.47 s showed that the rest was cold code, which led to the rehearsal.
The clean case is the 0.87 s: a fresh process that had only rehearsed. These are single faults, so the gain is likely and not proven.

Not built: shorter timeouts, which also make the leader give up sooner in a pause; and handing the lead round after each restart, which makes real edits pay for the warming.

(*) One member's host withheld a fifth to a quarter of its two cores, and every starred fault needed that member. Without the rehearsal it won three elections in four seconds, since it could not keep the lead.
With it, it held the lead in the kill. But at the two freezes it had been restarted 40 s before: once it was not yet ready, and once it was rehearsing and 3 s behind, so the rehearsal has a price on such a machine.

**Left open: the backlog.** An outage of 5 s became waits of 10 to 52 s, while clients sent each silent edit again and got 429s. Committers should join a resent edit to the one that waits. That is not built; [the Java client bounds its attempts instead](bugs/backlog-after-outage.md).

A frozen committer cost 1.2 s: a ping's pause and its timeout of 0.7 s, and then cold caches. With 0.4 s, while another committer is fit, it cost 0.64.

A serving node used to accept RESP connections once it had the map, and forwarded on the thread that was loading its copies. It now binds the port when they are loaded.

## Two violations on two cores

Their records are gone, and neither was reproduced. These causes come from reading the code of that day.

- **A lookup was turned away during a planned stop.** Before a stop the checker raises single copies to two, and waits for `safe_to_stop`. That counted a holder as soon as the placement named it and
  its node was ready, although the new copy might still be loading, which on two overloaded cores takes seconds. The stop then took the only loaded copy. Nodes now report the tables that they have yet to load, and those
  copies don't count. The other candidate is a lookup of a dropped table, whose barrier met the leader's hand-over. Such lookups no longer need one.
- **A node wasn't safe to stop for 3 minutes.** The status was right: the node held a table's only copy, as the workload had asked. The checker excuses that only for a node that does nothing but serve, and these had every role.
  It wanted all three safe in one reading, while two tables drew a single copy a third of the time, and each silence of 3 s began the 10 s of warming up again. The status also counted dropped tables, which it no longer does.
