# The benchmark's generator and model

The generator shares a machine with the cluster, so whatever it spends or delays shows up as the cluster's latency. And
a fast run means nothing unless every answer in it was right. The figures here come from a machine that other work kept
at a load of 25 to 60 on 32 cores, against a throwaway in-memory server, so they are rough.

## The model

| Option | Verdict |
|---|---|
| A map of all rows | Reasoned only: 300M rows would take more memory than the copies do, and it knows one version |
| Record all answers and check them afterwards | Reasoned only: 2 billion answers in an hour's soak |
| **Rows as a function of the seed, plus a short list of edits for each edited key** | Chosen. A row is one `long`. The row at a version is worked out backward through the edits and the uploads |

The model shares no code with the product's merge rule. `TableModelTest` holds it to a second, forward reading of the
contract, and `CheckerTest` plants each kind of wrong answer. A server that was made to drop racing edits gave 14,006
wrong answers in 4.3 million, and exit code 1.

Edits that share a version have no order that a client can know, so a key never has two edits in flight. That is a case
that the benchmark does not exercise.

An answer may arrive before the acknowledgement that explains it. The first version held back every answer whose version
was above the unbroken run of acknowledged ones. When an overloaded server's acknowledgements fell 12 s behind, that
filled the queues, and 23 million answers were reported as wrong when they were only unchecked. Now an answer waits only
if its own key has an edit in flight, or an upload is open and could be hiding in a version not yet explained; and
unchecked answers fail the run under their own name.

## The generator

Requests are cheap in Java and dear in the kernel: in a profile at 3M keys/s, most of the CPU time was outside Java code.

| | CPU seconds in 10 s |
|---|---|
| 3M keys/s, waking every 50 µs, a random connection for each request | 31 (with the profiler on) |
| 6M keys/s, waking every 150 µs, one connection for a millisecond at a time | 32 |
| The standard load, before and after that change | 11.0 and 10.8 |
| 40,000 edits/s | 29 |

The price of the longer sleep is up to 150 µs on each request, which the report shows as the generator's lateness.

Edit threads were first sized by the rate of edits alone. With `--http` and 4 copies, the lookups that follow each edit
swamped the one thread, and the generator ran 11 s late. They now count, and lateness has a guard of its own.

Netty's RESP codec and the project's own client were passed over, by reasoning only: both make objects for each cell, and
the benchmark should not depend on the client that it may be used to judge.

The CSV file is written to a RAM disk before the clock starts, and sent with `sendfile`. A soak alternates between two
files, because making a new one during the run would take every core for seconds.

## Release 0.1.0's runs

`docs/performance.md` and `docs/scale.md` at commit fdb2d03 name the commit of each of that release's figures.
