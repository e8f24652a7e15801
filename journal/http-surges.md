# Lookups over HTTP in a surge

A model traced and changed this, and wrote this file. Eight others shared the machine, so single runs there say little about 20% either way.
It replaces the design for HTTP lookups in [one-admission.md](one-admission.md) and [surges.md](surges.md).

## Where the time went

The goodput was 42% at 1.5 times the peak and 63% at 3 times, which was less than before there was an admission. There were two suspects: cold caches, and code that is compiled anew.
The processor's counters can't be read on this machine, so I took each thread's time and a profile, and ran a control with no admission for lookups. All are `bench overload --pin 15 --rows 200k --http --keys 1 --tenants 30`, with surges of 12 s.

| Percent of the node's one core | At the peak | First surge, 1.5 times | Second, 3 times | First surge with no admission |
|---|---|---|---|---|
| The event loop | 84 | 31 to 38 | 82 | 56 to 84 |
| The optimizing compiler | 5 | 42 to 53 | 6 | 3 to 10 |
| The collector | Under 2 | Up to 8 | 4 | Up to 12 |
| Goodput | 100 | **12** | **57** | 89 |

- **The admission itself set the compiler going.** The control opens the same 3,840 new connections, and compiles little. Once one lookup waited, all went through the queue, so the code that was hot at the peak was left for other code, all at once.
- **Cold caches are the smaller part.** The control goes round all 4,096 connections and loses 11%. But its quiet tenant waits 170 to 200 ms.
- **The warm queue lost the rest.** Every lookup took a lock three times, and was read in one round and answered in another, and one reply in ten was a refusal.

## A prompt refusal can't keep the goodput

If a refusal costs r of an answer, and x times the peak arrives, then refusing the excess at once leaves a goodput of (1 - rx) / (1 - r). For 90%, r must be under 0.17 at 1.5 times, and under 0.05 at 3 times.
The kernel's read and write alone are 0.33 of a lookup of one key. So the two targets exclude each other, unless the client sends less. Over HTTP/1.1 it does that only while its connections wait for replies.

So a waiting lookup is the back-pressure. And since its answer costs little more than its refusal, it should be answered in the end.

## The design

`LookupRounds` has one instance for each event loop, and no lock. Each round answers its first lookups as it reads them, whoever waits. So a few hundred connections go round on the usual path, and the flood's others are silent.
Those are answered after 0.75 s, or half their timeout. Nothing is refused until a lookup has waited for 2 s, as before. After that, what would wait too long is refused on arrival, with at most an eighth of the loop's time.

| Step, one run each | Goodput at 1.5 and 3 times | A quiet tenant's median, ms |
|---|---|---|
| As it was; 12 s | 12 and 57% | 92 and 13 |
| 64 at once in each round, and 64 more of tenants with none waiting; the others after 0.5 s; 12 s | 69 and 85% | **512** and 5 |
| The second 64 go to tenants with *few* waiting; 12 s | 75 and 96% | 12 and 8 |
| The others after 1 s; 30 s | 85 and 107% | 7 and 5 |
| After 0.75 s, and 256 at once while none waits; 16 s. Chosen | 77 and 76%, of the highest peak of these runs | 6 and 6 |

The second row was a wrong guess. Once one lookup of the quiet tenant had waited, it counted as a flood, and its turns came too seldom to end that. The last row leaves ordinary bursts on the usual path, and 0.75 s stays below a common timeout.
In that row the peak hardly takes the waiting path, and still the compiler stayed under 10% in the first surge.

Two designs were only reasoned about. Holding requests in Netty's pipeline, before Vert.x, would have needed the token's check, the deadline and the counts a second time, and does nothing for HTTP/2.
Answering at once and holding back the reply sheds no work when clients hang up.

## Before and after

Three runs of each in turn, on a fresh machine of 32 cores, with surges of 24 s. "Before" is 69a336da, and "after" has 85d9c7f2's lookups. Four benchmarks ran side by side on eight cores each, and the host took much of the processor in the first pair.
Each cell is the median, with the range. No answer was wrong.

| | One key, before | After | 28 keys, before | After |
|---|---|---|---|---|
| Peak, thousand keys a second | 17 (7 to 22) | 15 (12 to 16) | 311 (170 to 360) | 256 (241 to 279) |
| At 1.5 times: answered | 9.3 (5.4 to 10) | 16 (12 to 17) | 173 (98 to 193) | 292 (217 to 304) |
| Its goodput, % | 54 (46 to 75) | **104** (102 to 107) | 58 (48 to 62) | **109** (85 to 121) |
| At 3 times: answered | 14 (10 to 16) | 17 (14 to 20) | 245 (176 to 295) | 307 (256 to 382) |
| Its goodput, % | 95 (65 to 141) | **115** (109 to 126) | 95 (68 to 104) | **127** (100 to 137) |
| Refusals in each surge | About 43,000, after 2 s | None | The same | None |
| The quiet tenant's lookups that got 429 in the first | 445 to 859 | None | 128 to 626 | None |
| Its median and p99 at 1.5 times, ms | 22 and 1,188 | 12 and 1,004 | 15 and 2,023 | 10 and 999 |
| At 3 times | 17 and 98 | 11 and 61 | 12 and 102 | 9 and 61 |

**The new peaks are lower, which flatters the percentages.** Against the old build's median peak, the new one answers 94 to 99%. Since it answers more in a surge than at its own peak, the waiting path was probably being compiled while the peak was timed.
That was not traced. On the shared machine the peaks were 30,000 before and 36,000 after, and with 28 keys too noisy to use.

## Edits: two changes that lost

The profile of a surge of edits is flat. The compiler stays under 11%. The loop's share of the core grows from 47 to 55%, for refusals and cold connections, and the collector takes up to a fifth while the first surge's connections arrive.
A trace showed twice the window always in hand, with up to 190 of 200 tenants waiting. The share that lets a small tenant pass is counted among those that wait, so the large ones fill the room whenever few do.

| Medians of three, in the runs above | Goodput at 1.5 and 3 times | A quiet tenant's median, ms | |
|---|---|---|---|
| As it is | 84 and 100% | 186 and 122 | Refusals after 3 to 4 s |
| [Keep the top of the window for small tenants](../experiments/overload/small-tenants-first.patch) | 73 and 83% | 102 and 85 | The largest tenant's edits wait until they are useless |
| [With that, refuse nothing, and begin the oldest first after 0.75 s](../experiments/overload/edits-in-order.patch) | 56 and 71% | 187 and 118 | Up to 20,000 answers came after 2 s. Middling tenants wait behind the flood |

Both apply to 85d9c7f2, and neither was kept. The last ran on other cores, where the old build had 78 and 101%. What works for lookups fails here, since 4,096 edits are most of a second's work, and as many lookups are a fifth of that or less.
On the shared machine the old build had 77, 106 and 110% at 1.5 times, so the figure depends much on the run.

## What stands in the way

- **The first surge's connections.** A quiet tenant's p99 is about 1 s in it, and 60 ms in the second, whose connections are open. The likely cause is the set-up of 3,840 at once on cold code, and the collector's moving of them.
  Pacing them would also hold up health checks and the quiet tenant's new connections, and was not tried.
- **One core.** A round takes 2 to 5 ms, and the collector and the compilers take turns with it. So a quiet tenant misses the guard of 5 ms even in a second surge.
- **Refusals on arrival were seen only in `LookupRoundsTest`,** since no real run kept a lookup waiting for 2 s. The first two seconds' refusals are late by design.
- **Edits** are refused late for the reason above, and were left as they were.

## A start after a blackout

[blackout.md](blackout.md) proposed building batches of copies on workers. I profiled two restarts of seven nodes with 40,000 tables on six cores first. They took 110 and 124 core-seconds.
All that a workflow does on the engine's thread was 0.9 of those, and half of that opens files and publishes, which must stay there. The compilers were 35 to 49% of the pointer, store and serving nodes' time, and loading classes 10 to 16%. No class of ours had over 3%.
So that design would save about a second at 100,000 tables where cores are free, and nothing where they aren't. It was not built, and the target of 5 s is still missed.

## The known issues

**A node past its lease passes `/health`.** That stays so. The contract says that tokens for all tenants have no lease, so that enrichment outlasts any outage. If `/health` failed, an hour without the pointer service, or a long cut of a remote zone,
would take every such node out of its balancer and its Kubernetes service at once. A balancer that carries tenants' own tokens needs the opposite, and a node can't tell which kind asks. So that balancer now checks `/health?tenant_tokens=true`. Older nodes ignore the option.

**A disk that hangs under a warm copy** stays open. Asking the kernel before each read, by `mincore`, took 520 to 540 ns for a page, which would be paid for each page of each key. A page could still go between the question and the read.

**A builder's heap** stays open. Limiting the owners that wait in sweeps would leave garbage on the disks without a bound instead, at 256 KiB or more for each 40 bytes saved.
Moving the sweeps from the map to the store changes a stored format, and leaves the other three terms. Neither was built.
