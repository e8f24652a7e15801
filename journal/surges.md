# Why surges missed their targets

A model traced and changed this, and wrote this file. Eight others shared the machine, whose load was between 25 and 150. Each figure is one run unless it says otherwise.
[http-surges.md](http-surges.md) has since replaced the design for lookups over HTTP.
It follows [one-admission.md](one-admission.md). The two traces are in [experiments/overload](../experiments/overload), and apply to 7d3d92c4.

## Cold code is no surge

In three of five full-size runs, [a cold node refused lookups](runs-of-0.4.0.md#refusals-in-the-warm-up). I guessed that lookups which wait for a version had blocked their connections. A trace of each connection that was behind showed otherwise.
All had room for replies, and were short of processor time. This is one connection of a node that had just started:

| Time, s | 0 | 0.4 | 0.7 | 1.0 | 1.3 |
|---|---|---|---|---|---|
| Behind, ms | 600 | 1,125 | 1,147 | 1,139, and refusing | 911 |

So the refusals began just as the compilers had caught up. The rule asked only that a connection had been 250 ms behind for 1.5 s.

| Option | Verdict |
|---|---|
| A longer grace, or none of it in a process's first minute | Reasoned. Code is also cold when a node that has been idle gets its load, and a real surge would wait longer |
| Ask the JVM whether it is compiling | Reasoned. A surge takes rare branches, and so also sets the compilers going |
| **Refuse only a backlog that grows evenly** | Chosen. The second half of the grace must add two thirds of what the first did. A backlog of 2 s must shrink, or a client's own limit would hide a surge |

The queues over HTTP had a like fault. They compared a backlog with its size when the grace began, which is always the threshold. They now compare it with its longest.

Both cases fail in `PipelineTest` without the change. On twelve cores, with 3,000 tables and 600,000 keys a second, the build before it refused 576 lookups in one of two warm-ups, and the new one none in two.
Two [blackouts at full size](blackout.md#at-full-size) then refused no lookup, with backlogs of up to 1.5 s. The main job itself was not run for this.
The 128 `unavailable` of one mixed run were not traced. Those cores were too few for the mixed load.

## Lookups over RESP

At 3 times the peak a node stayed 2 s behind all through the surge, and half of a quiet tenant's lookups on the flood's connections were refused.

| Change | Goodput at 3 times | The quiet tenant's lookups that were refused |
|---|---|---|
| As it was; 12 s | 20% | 1,443 of 2,454 |
| Nobody is refused below three quarters of the mean share, *plus* an equal share of a sixteenth of what is refused; 20 s | 28%, still 2.4 s behind | None |
| The larger of those two, and refusals counted in a table with fewer collisions; 20 s | 44% | 238 of 4,047 |
| The same build for 30 s, after a surge of 1.5 times, on a quieter host | 115% | 33 of 5,934 |

The sum was a mistake: the mean rises with whatever it lets through, so a quarter of all commands were answered, and the backlog never cleared.
The last two rows differ so much since a process's first surge has its hot loops compiled anew, on the one core that it has. The optimizing compiler still took a sixth of that core 12 s in.
Figures above 100% mean that the peak was timed while it was still at work.

## Edits of many tenants

A quiet tenant's edits took 0.9 s. The window's trace showed why. At a surge's start the rate dips, for new connections and rare branches. The window took that for a slow store, and went from 250 to 3,845.
It had not even been the limit, since 1,600 edits were in hand by the allowance for quiet tenants.

| Change | Goodput | A quiet tenant's median, ms |
|---|---|---|
| As it was, at 1.5 times | 83 and 67% | 967 and 864 |
| A crowd that lasts 0.3 s is held to twice the window, and a dip counts only if that held | 67% | 338. Stalls of the collector still widened it to 1,000 |
| No dip counts while the node's timers are late, and nothing is begun that has waited for a second; at 3 times | 74% | 183. The window stayed between 170 and 290 |

## Long polls

The stall of 20 s did not come again on twelve cores. Uploads waited 1.4 s, as 4,500 polls arrived. The polls had taken the forwarder's kept connections, so an upload needed a new one behind theirs.
The builder also tested every poll's condition at each change of the map, which was a quarter of its engine's time.
Polls now have connections of their own, and wait on their table's record. The longest upload then took 0.96 s, where it took 0.75 s before the polls. What is left is probably the builder's one event loop, which accepts them all.

## Results

`bench overload --pin 11 --rows 200k`, with the rest on seven cores, at 0b55f589. Each surge lasts 30 s, and the first is the process's first. No answer was wrong.
An idle cluster that I had forgotten shared those cores, in these runs and in the warm-ups above.

| Flood | Peak, a second | Goodput at 1.5 and 3 times | A quiet tenant's median and p99 at 3 times, ms | Refusals, median |
|---|---|---|---|---|
| RESP, 200 tenants | 2.3M keys | 104 and 115% | 2.8 and 14 on its own connection; 18 and 1,180 on the flood's | 20 to 24 ms |
| HTTP, one key, 30 tenants | 41,000 | 42 and 63% | 9 and 40 | 2 s |
| Edits, 200 tenants | 8,100 | 79 and 106% | 98 and 297. Its lookups: 0.2 and 0.7 | 3.6 to 5.5 s |

Through the Java client the generator itself ran out of cores, and sent only 1.8 times the peak. The node then answered 121% of the peak, and a quiet tenant in the same client had a p99 of 20 ms and no failure.

## What stands in the way

- **A refusal over HTTP can't be both prompt and cheap enough.** In a profile, the kernel's read and write alone were a quarter of a lookup's cost. At 3 times the peak, refusing the excess would therefore take over half of the core.
  So refusals are paced, and a connection waits 2 s for one. Only a client that sends less can meet both targets, as the Java client does.
- **Each HTTP lookup costs more in a surge.** Another first surge, on a busier host, had a goodput of 33%. In its profile, `FairQueue`'s own work was 7% of the loop, and refusals 6%. All the rest had grown alike, the kernel's part too, and the time lay where a request's
  state is first touched. So the likely cause is cache misses: a request is read in one round and answered in a later one, among 4,096 connections. That was not confirmed with the processor's counters.
  Before the admission the node answered more in a surge, 36,000 to 45,000 a second on another day, and a quiet tenant waited 130 ms.
- **The grace.** A node can't tell a surge from cold code in under about 2 s. A quiet tenant that shares a stock client's connection waits up to that long, once.
- **One core.** The committer's loop, its partitions, the collector and the compilers take turns on it. At the peak, with nothing queued by the admission, 512 edits in flight already take 90 ms each.
- With 200 tenants and one key a lookup, the benchmark's quiet tenant is not quiet over HTTP. Its 200 lookups a second are above an equal share of the peak. So those runs have 30 tenants.
