# One admission for a node's requests

A model designed, built and measured this. Seven others were using the machine, and the same closed loop gave anything from 0.9 to 2.3 million keys a second within an hour.
Each figure is one run. They show which design collapses, and little about a few percent.

[surges.md](surges.md) has later figures, and changes when refusing begins and when the window widens. [http-surges.md](http-surges.md) takes lookups over HTTP out of the fair queue.

It replaces the window of [fairness.md](fairness.md), the queue of [admission.md](admission.md), and the limit of [slow-nodes.md](slow-nodes.md#clients-that-resend-without-a-bound).
[The engine's notes](../engine/README.md#overload) have the rules as they are.

## The problem

At 1.5 times its peak over RESP, a node answered everything 6 to 8 s late and refused nothing. It was still 7 s behind when the surge had been over for 5 s.
Eight classes limited work, each by a sign of its own: clients that gave up, a count of edits, the mean against the fastest edit. All came after the event loop's own queue, and none knew a deadline.

`bench overload` was written to see this. It pins the flooded node to one core, so that five others can overload it.

## What is overload?

The main job allows no refusal, and CI runs cold clusters on two cores with clients that don't retry. So CoDel's 100 ms was out of the question: a failover or a cold JVM lasts longer.
Two things were therefore separated. **Waiting** begins at once and costs a flood only its place in the order. **Refusing** begins only after a long backlog has stood for 2 s in which work kept ending.
The price is that the first two seconds' refusals are late.

## RESP

Replies keep their order, so nothing can pass, and the only choice is whether to refuse the command at the head.

| Sign | |
|---|---|
| A command's age since it was read | An earlier attempt had tried it. The wait lies in the socket, so it refused nothing |
| Its age, with reading ahead | Reasoned. It refuses most of any large pipeline, though that client limits itself. After a burst it throws away what it could have answered, and idles |
| **The span: how long the client went on sending after it** | Chosen. A batch has a span near zero however long it waits, and the newest input is always kept |

Who is refused is decided by counts of what each tenant was lately served, in a table of 4,096 numbers. A command is refused if its tenant's count times the span is above the typical count times a target.
The typical count is the mean weighted by itself. The plain mean would be dragged down by thousands of tiny tenants, and would refuse middling ones as readily as the largest.

Wrong guesses, in the order in which runs showed them:

| Guess | What happened | Now |
|---|---|---|
| A fixed target of 3 ms | Goodput 55%, with a generator that stalled. The node threw its stock away and then idled | The target doubles, up to 16 ms, whenever the connection runs dry |
| "The buffer is full" is a steady sign | It dipped below its limit after each turn, so the grace began anew, and the backlog reached 6 s | Three quarters count as full |
| The counts protect a quiet tenant | While the grace's backlog is cleared, hardly anything is served, so the quiet tenant became the largest. It lost 400 lookups of 3,000 | Each tenant keeps an equal share of an eighth of what is refused |
| A backlog always shows in the buffer | With short replies, as of `EXISTS`, each turn ran all that one read brought. The first test on a real socket never got a refusal | A connection that is behind runs 32 KiB a turn, and reads up to four times as much |
| 1 MiB of reading ahead is enough | By reasoning: a pipeline of 100,000 slow lookups would look like an endless one | Up to 32 MiB, and the client must still be sending |

A refusal is one copy of 46 bytes, but its command must still be read and parsed. At 3 times the peak, with 28 keys a command, a profile put that at about 18% of the core. So 90% is out of reach there
unless the node is more efficient under a backlog than at the measured peak.

## The window for edits

Edits are admitted at the node that the client asked, and no longer at the committer. The time until the answer covers every bottleneck behind it, a refusal is cheapest there, and the committer's several threads share no lock.
The window is the recent rate times the time that an edit may take, as in TCP's BBR.

| Guess | What happened | Now |
|---|---|---|
| A place ends when the commit does | The loop was the bottleneck, so the window never filled. A quiet tenant's edits took 320 ms | It ends when the answer is back on the loop |
| The best rate of a tenth of a second is the capacity, and two poor ones mean that the window costs throughput | Such rates ran from 5 to 18 a millisecond under a steady flood. The window was widened again and again, to 4,900 | Rates are averaged over 0.6 s. It settles at 300 to 450 |
| The next waiter can be begun by a task on the loop | Netty runs tasks until there are none, so it worked off all 4,096 and then read 4,096. Still 300 ms | A timer begins it, which runs only after the next look at the sockets |
| Refusals are cheap | See below | |
| The least mean of any period is the idle time | In a model with jitter, periods with two edits dragged it down, and a busy tenant got half its rate. That is regions-2 again | Only periods with many edits count |

In the model, a store that turns three times slower in the middle of a flood leaves it 77% of the rate that it could have. A periodic probe would find that, and cost quiet tenants a part of their 100 ms. It was not built.

## A refusal over HTTP is not cheap

On one core, the loop took 70% of the processor in a flood of edits, and a refused request cost it about as much as an answered one. Most of that is the kernel and the HTTP codec.
Worse, a refusal frees its connection for the next request, so the queue moves back into the sockets, where nobody can pass.

| 4,096 connections, one hot table | Goodput at 1.5 and 3 times | A quiet tenant's edits, median | Refusals, median |
|---|---|---|---|
| Refuse whatever has waited 30 ms | 69 and 70% | 158 and 330 ms | 200 and 245 ms |
| **One refusal for ten answers while the loop's timers are late** | 97 and 104% | 32 and 21 ms | 3 s |

So prompt refusals were not even prompt. The pace now rises while the loop has time to spare, up to 32 for each answer, and falls to one for twenty. The target of 50 ms is missed wherever the loops are the bottleneck.
Refusing in Netty's pipeline, before Vert.x makes its objects, was not tried. It would save about a third of the cost.

## Results

`bench overload --pin 26 --rows 200k`, with the rest on five cores. "Before" is e68b758b. Later runs understate the peak, since the compilers had not finished when it was timed, so absolute rates are given too.

| Flood | Before, at 1.5 and 3 times | After |
|---|---|---|
| RESP, 200 uneven tenants: goodput | 13 and 18% of 2.2M keys a second, and none 2 s later | 104 and 66% of 2.2M, the latter with the compiler and a profiler on the same core. An earlier build had 69 and 71%. With 3.0M offered for 30 s, 2.2M. All was normal 2 s later |
| A quiet tenant on the flood's connections, median | 6.5 and 8.2 s | 12 to 21 ms. In the first 2 s it waits up to 1.4 s, and 1.5 to 5% of all its lookups were refused |
| One on its own connection, p99 | 18 and 8 ms | 8 to 21 ms |
| Edits of one hot table | Not run | 97 and 104% of 9,800 a second. A quiet tenant's p99 was 188 and 80 ms, and its lookups' under 3 ms |
| Edits of 200 uneven tenants, resent after 1 s | Not run | 9,200 and 7,300 a second, against a peak of 7,600. A quiet tenant's median was 370 and 590 ms |
| HTTP lookups of one key, 4,096 connections | 69 and 87% of 52,000. A quiet tenant's median was 130 ms | 46 and 86 to 88% of 32,000. A quiet tenant's median was 24 and 5 to 6 ms |

The edits of 200 tenants showed that each tenant could fill a window of its own while nobody waited. The model confirmed that, and a crowd now gets equal shares. One more run, on a starved machine, still had
medians of 137 and 365 ms and no refusal. The queue is probably in the sockets there, since a round of 1,600 requests is already long. That is open.
The lower peak over HTTP was not traced. At that load no lookup takes a ticket, and the read path and the threads' priorities had changed in between.

Not run: the Java client, wide rows, one hot key, and a node with many cores.

## Long polls

Beside 4,500 long polls, on six busy cores, another tenant's uploads through the same node stalled for about 20 s once an edit woke the polls, in both of two runs. While the polls arrived, its lookups waited 3 to 5 s.
The builders were mostly idle, and both had taken new connections, so the polls may have been moved from one to the other. Letting each tenant's woken polls read eight at a time changed nothing for uploads, and was taken out again. The cause is not known.

## A 429 after an open attempt

A tester found 24 of 33,174 refused edits saved. The admission refuses only what it has not begun, but [five other places did not](bugs/refused-edit-was-saved.md).

## What stayed apart

- `Budget` still bounds memory, and so the queues' bytes. A `Ticket` therefore carries no charge.
- `Rates`, `Allowances` and `Crowding` enforce quotas and the heap's room. They are not about load.
- `PartTurns` spreads parts over builders, and `Backlog` and `Flow` bound a connection's memory.
- `POST /v1/edits` is one ticket. A ticket for each tenant would have split its messages to the committers, and made one request look like thousands.
- A `BATCH` is refused whole, since reading its queries is much of its cost. The Java client keeps its own queue for each tenant.

Deadlines: `0` means that the time is up, in the header and in `TIMEOUTMS`. Reading it as "none" would begin work for a client whose time has just run out.
