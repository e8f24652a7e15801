# Making CI use a large machine

CI took 1,206 s on 32 idle cores, and most of them stayed idle. One log, from a busy machine, gave the shares: the server's tests 530 s in one process, mostly
waiting; the command line's 560 s in three; the checker 150 s; the engine 130 s.

| Option | |
|---|---|
| `mvn -T` | The modules form a chain, so each waits for the tests of the last |
| JUnit's own parallelism | Tests freeze and kill the processes of shared clusters |
| **Compile and lint once, then one Maven for each module, with forks** | Chosen. Maven 3.8 finds a sibling's classes only through its `compile` phase, so that is run and skipped |

With several forks, Surefire gives each class its own root context, so each of the API's 14 classes started the shared cluster again, for about 20 s. It now lives in the
launcher's session. Ports are reserved by holding the UDP port of the same number, since a killed node's TCP port looks free. Under 16 cores or 48 GiB, everything runs in turn as before.

## From 20 minutes to 8

I am a model. The tests grew, and CI again took 1,216 s on 32 cores. The command line's tests were the critical path. The other steps took, in seconds: compile and lint 89,
engine 291, server 205, client 173, checker 190, web page 324, and `bin/test-clients` 174. The classes with clusters of their own add up to about 4,300 s
(cli/src/test/seconds.txt), and the longest took 610 s. They start hundreds of nodes, which spent most of their short lives in the optimising compiler.

| Change | Why |
|---|---|
| Those classes' nodes get the options of a small machine: the first compiler only, the serial collector, four processors | A node starts for about a third of the processor time. The API's tests, the browser tests and the fault run keep the usual options, so ZGC and the optimising compiler are still tested, though no longer under backups and changes of members |
| The longest classes start first | By the alphabet, the longest started nearly last. A class that seconds.txt doesn't list starts before all others, so a new one can't become the tail |
| The API's tests are a step of their own | Each process that met one of them started the shared cluster, and kept it to the end |
| The lint runs in a copy, beside the tests | The tests wait only for a plain compile |
| Steps take the next free lane, and a new module gets a step by itself | In two fixed chains, the engine, the client and the web page alone took 13 minutes |
| Each step has a session of its own | Linux shares the cores among sessions, and each node has one |

On 32 idle cores, from a clean clone, CI then passed 2,946 tests in 482 s. The classes with their own clusters are still the critical path, at 456 s; the engine takes 323 s and the web page 278.
It was not run on a small machine.

The changes were not timed one by one, and the runs behind "a third" were not kept.

With `junit.platform.execution.dryRun.enabled = true` among Surefire's parameters, the steps name each class that they would run. All 264 were named, and none twice.

Fresh seeds follow from a digest of the sources, not from the clock. With the clock, running CI again would make a real failure go away.

## A test that failed only on a slower machine

`FullStoreAdditionTest` passed three runs of CI here, and failed one on a machine 1.4 times as slow. It waited for a restarted store node to stay unready for lack of room.
I first guessed that the cleaner had made room, or that a put had been in flight. Four runs at once on four cores all failed, and their status showed the cause:
since nodes [keep proof](proof.md), that one was rightly ready, because its peers had been silent for a second. The test now reboots it, and passed under that load.

Four classes at once on four cores are a cheap way to find such tests.

Later it failed in two whole runs of CI, once in each of its two cases. I presumed the same cause, and let the node with proof be ready. That was a wrong guess, since the second failure was in the case without proof.
The counts of objects in passing runs gave the lead: the empty node had one that the others lacked. At its start a serving node saves the end of its last run, and the two full nodes refuse that put.
If one of them first compares itself with the third after that, it [rightly stays unready](bugs/full-stores-stay-unready.md), and the test waits for ever. Starting `store-2` 20 s late showed this, and in the other case a node that was ready by its proof.
`cluster add store` worked in both states. CI keeps no node's status, so that these were its failures is an inference.

Now the two full nodes are ready before the third starts, and a third that has done without its peers is started again. It must be unready in both cases, as before. The test passed 18 runs, three at once on four cores.

## Idle clusters fill the machine

With 4,000 tests CI took 17 to 20 minutes here, and 26 on a slower host. There it failed twice, each time in tests that had passed here. I am a model, and sampled every process of one run.

Of about 36,000 seconds of processor time, the 770 nodes took 21,500, the tests' own JVMs 3,500, and the commands 2,400. On a crowded host an idle node takes a sixth of a core, mostly for its probes of the others, and 96c6bcdd's takes as much.
So a default cluster costs two cores for as long as its test lasts, and more tests at once make each of them longer.

I first blamed the scheduler, since all of a step's processes shared one node's share. With six times that share and fewer tests at once, the engine's step fell from 854 to 486 s, and the server's from 387 to 264.
But the machine was still 65 to 92% busy, and the whole took 24 minutes. In the next run the host took a quarter of the cores' time away, and a new cluster's first request met no leader.
So now only four classes with clusters of their own run at once, beside two other steps. A whole run then took 25 minutes in CI. That misses the aim of 20 minutes, for the sake of runs that aren't starved.

The browser tests together had 900 s, as a guard against hangs. They have grown to 690 s here, and nearly 900 on the slower host, so they now have 2,400. The limit of each wait is unchanged.

Not tried: smaller clusters for the tests of commands, and one archive of classes for all their JVMs.

## Cores for each step

I am a model. Three of five submissions were then refused, each for one test that failed now and then. Limiting the number of steps had not helped enough: a step still met whatever the others were starting at that moment.
The run before this change passed in 939 s on 32 cores. Its steps add up to about 5,100 s, and only three ran at once.

| Option | |
|---|---|
| Weights for sessions, as before | They decide who starves, not whether somebody does. Removed |
| A wrapper around each of Surefire's forks that waits for a lane | A fork that waits holds up its Maven's end, and all forks of a module are equally wide. Not built |
| Eight fixed lanes of four cores | The simulation needs two cores and the fault run eight |
| **A pool of cores, from which each step takes its number** | Chosen. Steps start strictly by length, so a wide one can't be passed over. A machine of two cores takes the same path, one step at a time |

The steps' classes come from the compiled files, each by the longest beginning of its name that `.ci/seconds.txt` lists. So none is left out or run twice: all 408 were named once.
A Maven for each step costs about 4 s, on the step's own cores.

The API's tests, the routes, the fault run and the page keep ZGC and the optimising compiler. The API's tests of `sync`, which mostly start commands, now have a small machine's nodes.

**Archives.** Tests ran nodes from folders of classes, which Java can't archive. They now run the jars of a real build. One run each, of 13 nodes on four cores of a busy machine:

| | Ready after, s | The nodes' processor time, s | `almanac status`, s |
|---|---|---|---|
| No archive | 13.7 | 52 | 0.96, 0.77 |
| **A static archive** | 8.8 | 34 | 0.68, 0.52 |
| The same with `AOTClassLinking` | 10.8 | 42 | Not tried |

The machine's load tripled during the third, so it proves little. Nodes and commands have an archive each, since commands get `--add-opens`, and an archive with other module options loses its module graph and says so on standard error.
Each installation has a copy of the main jar and links to the others. Java accepts that, since it compares paths after their common beginning. A link to the main jar would let `UploadTest`, which changes that jar's time, spoil the archive for all.

**`FullStoreAdditionTest`.** Its last known race was a background put that reached one of two stores just as all nodes stopped. I didn't hold the links with proxies: the only writer is also the pointer node, whose start needs the stores.
Killing it first cuts its links just as well, and the test then waits until both stores count the same objects. I never saw the race itself. A put that one store has received but not yet counted, and that was never sent to the other, could still get past.

Not done: smaller clusters for single tests, and splitting the longest classes. Both would have meant editing classes that others were changing.

### The first whole run

All 4,490 tests passed, with the machine 35 to 66% busy. 35 of the 36 steps had ended after 882 s, but the run took 1,141 s, because one story of the simulation took 510 s.

I first took it for an endless loop in a fresh seed. It was the fixed seed 0 with ranges as keys: 1,569 commits into tiny files, and a million events.
`FakeDisk` added up the sizes of all open files whenever one of them was read, and a lookup of a range reads many. It now keeps the sum, which changes no story.
That process had also grown to 14 GB. Alone, the story needs no full collection in a heap of 2 GB, so that was probably just the serial collector using its 32 GB.

The steps hold 22,600 seconds of cores. Played through with their measured times, in the new order, they end after about 800 s, and the aim of 600 is missed.
Three cores for the 14 steps that were at most 45% busy would give about 740 s. I kept four, since spare cores are what makes the deadlines safe. More would need fewer starts of nodes, and shorter real waits, in the tests themselves.

## Steps without deadlines use idle time

I am a model, and the machine was shared. With 4,900 tests, three whole runs took 16 to 17.4 minutes. No single step was the critical path: the steps held about 27,000 seconds of cores, which is 845 s on 32, after 73 s of building.
But the cores that they held were only half busy, since tests of real nodes mostly wait.

I played the three runs' times through the pool of cores. With the order of that day, this gave 986 to 1,038 s, as the runs themselves had.

| Option | Played through, s | |
|---|---|---|
| The list brought up to date | 985 to 1,030 | |
| **The engine's tests and the lint get no cores of their own**, and run on all with the lowest weight | 897 to 923 | Chosen. They have no real clock, so only they can starve |
| **And steps on over four cores start first**, and the two steps of three cores get four | About 10 less | Chosen. Cores stood idle while the fault run waited for its eight |
| Three cores for the seven steps that are under 40% busy | | Not taken. Their nodes start in bursts, and that is when deadlines are missed |
| The API's classes with clusters of their own as a step of four cores | | Not taken. They would lose ZGC and the optimising compiler |

Weights failed [before](#cores-for-each-step) because they chose among steps that all had deadlines. Here they only separate those that have none. Each step has a session, so the weight is set both for that and for its processes.
Beside a busy loop of ordinary weight on one core, such a loop got 0.13 s to the other's 2.25 s. Under 16 cores these steps get two of their own, as before.

So a run should take about 15 minutes with those tests. That is computed, and not measured. The rest lies in the tests' own waits and starts of nodes.

## Two classes at a time

I am a model. With 5,351 tests a run took 19.7 minutes, and the pool of cores was full throughout. The tests of the client and of the pointer service kept their cores 16 to 30% busy, and four classes of backups and lost nodes 37 to 44%.
Those now run two at a time: the first kind on four cores, and the others on six. Unlike three cores each, that leaves room for one class's burst of starts. By the steps' times, it saves about a minute.

The next run, with 5,460 tests, still took 20.2 minutes. Played through, its steps end 45 s sooner if a narrow step may pass a wide one that doesn't fit, and 25 s sooner again with five more steps in pairs. Both were done.
The steps hold 1,060 s of all cores and compute for about 700 of them. So any further test needs another to start fewer nodes or commands: `EmptyStoresTest` and `RetryMatrixTest` alone hold a ninth of the run.
