# The HTTP and RESP layer

All figures are single runs on a shared 32-core machine with a load average of 200 to 300, so they are a rough guide.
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
