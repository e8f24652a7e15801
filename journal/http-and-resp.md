# The HTTP and RESP layer

Unless it says otherwise, a figure is a single run on a shared and overloaded 32-core machine, and so a rough guide.
Rates are for each second of the serving process's CPU time.

## A route table and hand-written encoders

Lookups are the hot path, so routes are a list matched by segment, and replies are written straight from the stored bytes
of rows. A general router and Netty's Redis codec were only reasoned about, not measured: the first normalises paths, which
breaks a key such as `..`, and the second makes an object for each argument and value.

`bench lookups --rows 3M --duration 5`, before the change described next:

| Style | Keys a CPU second |
|---|---|
| HTTP, one key | 44,000 |
| HTTP, 100 keys | 1,320,000 |
| RESP, one key | 91,000 |
| RESP, 16 deep | 526,000 |
| RESP, 100 keys | 2,540,000 |

## Pipelined lookups are probed together

A pipelined key cost five times a key in a batch. The guess was the parser. A profile put the parser near 6% of the Java
samples and the probe of the base file at 44%: one key at a time, each cache miss is waited for alone. So lookups of one
table that arrive in a row are now gathered, up to 32 keys, and probed as a batch.

| `--styles pipelined --duration 22`, one event loop, under the profiler | Keys a CPU second | Probe's share of Java samples |
|---|---|---|
| One at a time (commit 78499f5) | 451,000 | 44% |
| Gathered | 660,000 | 23% |

Java samples account for only about a quarter of the loop's time; the rest is native, presumably the read and the write
that each round of 16 needs. Gathering does nothing for a pipeline that alternates between tables.

## Beside Valkey

**The first comparison was unfair to Almanac.** Its side was driven by the benchmark's checking client and had up to four event
loops, while Valkey had a light client and one thread. Now one client, `RespLookups`, drives both, and Almanac has one loop. With that
alone, on 20M rows, Almanac answered 0.8 times Valkey's keys a CPU second unpipelined, 0.8 times 16 deep, and 2.2 times in batches.

**A round costs what its system calls cost.** The kernel had 45% of the samples at 16 deep, and 74% unpipelined. On loopback a write
also runs the client's side of TCP and wakes its thread, which in a virtual machine is a fifth of an unpipelined lookup. Both servers
pay this, once a round. Valkey's round of 16 costs only twice its round of one, so a server that did no work at all would be about 2.5
times as fast: three times at this depth is out of reach over these sockets.

| Tried | Result | |
|---|---|---|
| All connections that are ready run their commands, and then all write (`Turn`); small lookups are gathered without allocating | 16 deep: from 0.8 times Valkey to 1.1 | Kept |
| Gathering across those connections | The probe's share of an unpipelined lookup fell from 9.3% to 3.8% | Kept |
| Netty's io_uring transport | 16 deep: 596,000 and 617,000 keys a CPU second, against epoll's 742,000 and 768,000. Unpipelined: 67,000 and 69,000 against 59,000 and 64,000. The time is in TCP, not in entering the kernel | Dropped |
| Huge pages for mapped files | In a C loop, no change on an idle machine: 290 ns for a lone miss and about 30 among 16, either way | Dropped |
| Loops that do nothing but touch the index and the buckets | Separate runs suggested a fifth less. Alternating in one process showed 3%, and four other orders of touching were within 10% | Kept |

Those trials ran before lookups checked checksums, but for the second and the last. With all of it in (commit 7a3aa09), three runs on an
idle machine with 30M rows gave 0.98 to 1.06 times Valkey unpipelined, 0.98 to 1.37 at 16 deep, 1.3 at 128 deep, and 1.5 to 1.7 in
batches. So the target of three times is missed. The 2.2 above flattered the batches: Valkey answered 0.8 million keys a CPU second on
the overloaded machine, and 1.1 million here. How much the checksums took was not measured apart.

The misses are the largest cost left in a batch, at 30% of the samples. The C loop overlaps them three to four times better.
The likely cause is that each checked read of a mapping takes several loads of its own, and Java has no prefetch instruction. Reading by
raw address would avoid the checks, but would crash the process where a read after an unmapping now fails safely.

## Offers to upgrade to HTTP/2 are declined

Nodes call each other over HTTP/2 by prior knowledge, and Vert.x has one switch for that and for `Upgrade: h2c`, which
java.net.http offers by default. Its source shows that the body of an upgraded request is read without back-pressure, and
in a test a 21 MB upload on such a connection stalled until it timed out.

| Option | Verdict |
|---|---|
| Turn clear-text HTTP/2 off | Nodes need it |
| Act in the connection handler | It is called after the 101 has been sent |
| A custom transport that sees each accepted channel | A wrapper of a dozen methods, needed wherever event loops are made. Not built |
| Accept with a plain TCP server, and borrow the HTTP server's set-up | Chosen: `Http1Guard`. It leans on three internal classes, so `offerToUpgradeIsDeclined` guards upgrades of Vert.x |

The same hook closes connections that trickle a request's head. Vert.x's idle timeout can't: a trickle resets it, and it
would cut an upload that is waiting for its commit.

## Forwarding

A forwarded stream is read on the event loop that accepted it, since a connection can't move, but its connection to the
builder runs on other loops. A builder is given up only when it seems down and no bytes have moved for 1.5 s, so that one
late ping doesn't cost a long upload. With the builders frozen, an upload got its 503 in 2.3 to 2.5 s, and an export was cut.
