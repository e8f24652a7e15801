# Many builders for one upload

A model designed, wrote and measured this.

## The problem

A replace went through one builder, however many there were. One host's link gave 180 to 280 MB/s where four gave 450 to 750. A builder's death cost the whole file.

## The design

Parts were independent already: each has its own record, and the commit needs only those. So the work was in routing them, and in giving the Java client parts.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which builders | All that are fit, up to eight, in the table's order. Each part goes to the one with the fewest in hand | A choice by load at the opening is out of date a second later, and ten uploads on four builders don't come out even |
| Who routes | The client, if it was given a node's own URL. Otherwise the node that gets the part | Going straight from behind a proxy could send the token to whatever has that address on the client's side |
| How the client is told | A header | At first the opening's body had the list. A retry then got another body, and the checker rightly objected |
| A nightly file | Every builder compares, and so opens the whole previous file | Comparing by shard, where the shard is, was not built. Keeping such a file on one builder would leave it as slow as before |
| A builder that is frozen or far behind | Its parts start over elsewhere, under their keys | A second attempt beside the first would double the sender's bytes |

### The Java client

It can't read CSV, and its `replace` has one idempotency key that must also tell another file. That is why 0.2.0 [braided](uploaders-link.md#several-connections) one request over several connections.

Now the cluster judges the file's start once, and returns a top that states the header and the dialect. The client cuts at line breaks that look safe from the quotes nearby. A wrong cut leaves a
part that ends inside quotes, which is refused. The upload has the request, key and base of the one request that it stands for, and its outcome knows the file by [its digest](bugs/java-upload-known-by-crc.md).
So whatever goes wrong, the client sends that request after all, and no error's line needs translating.

| Rejected | Why |
|---|---|
| Parts only when the client has made the key | Careful programs pass their own |
| A SHA-256 that the client declares | It costs the sender 21 ns a row, and a false one would have another writer's file skipped |
| Ranges at fixed offsets, hashed by the builders | Each needs an overlap, and a second way to hash |

The price: a file with a flaw is sent twice, up to that flaw. A compressed, Parquet or JSON Lines file has one connection again, where the braid gave it eight. A client that is killed leaves an open upload until its retry, or for a day.

## The question for separate machines

On one host all nodes share the same cores, and no link is a limit. So only separate machines can answer this: is a replace by `almanac upload` three times as fast as
in 0.2.0 on 20 serving machines, what bounds it, and what does a killed node of each role cost it?

## On separate machines

Virtual machines on shared hosts: 3 pointer nodes (2 cores), 2 committers, 6 stores and 20 serving nodes (4), 4 builders and the sender (8). Five more sent the load: 100,000 tables, 4,000 edits and
600,000 keys a second in all. Links were tunnels that the machines' own cores run, and hosts withheld up to three cores of some. Each row had three holders. No answer was wrong or lost in any run.

```sh
almanac bench edits --cluster cluster.json --rows 100k --tables 20k --tenants 6k --edits 740 --hot-edits 60 --keys 110k --probes 50 --start-at T --duration 235
almanac bench replace --cluster cluster.json --cli --rows 150M --replaces 3 --pause 5 --tables 1 --edits 300 --hot-edits 300 --keys 50k --start-at T
```

### First sitting: the sender

Its bare link gave 448 MB/s to four builders. 300M rows took 30.0, 28.5 and 26.2 s, with the builders at one core of eight. The wrong guess was that eight parts in flight were plenty. They mostly waited to be saved.

| 150M rows, no load | Live, s | Sent, GB |
|---|---|---|
| 8 parts at once | 17.9, 17.9 | 2.7, 2.1 |
| 16 | 10.4, 12.6 | 2.5, 3.6 |
| 26 | Out of memory | |
| 16, compressed beforehand | 7.7, with the link full | 1.6 |

Three changes followed, which were timed only together. Six parts are in flight for each builder. The command reads a part from its file as it is sent, and holds none. Pieces stay packed while the packers have time to spare, since trials had mostly measured noise.

### Second sitting

The bare link gave 750 MB/s, so the packed file of 150M rows needs 2.2 s. The rows are in the order of the runs, on the same machines.

| Under the load | Rows | From the command's start to live, s |
|---|---|---|
| With those changes; the load ended during the second | 150M | 17.2, 36.9, 14.9 |
| **0.2.0** | 150M | 33.2, 25.7, 26.8 |
| **And puts that go first to the least busy store node** | 150M | 18.6, 10.0, 9.7 |
| The same | 300M | 26.4, 16.7, 17.0 |

**That is 2.7 times as fast at the median, and 1.8 at the worst, against a target of 3.** It is 4.5 times what the link needs, against 2. 0.2.0 was not run at 300M rows, since two of its copies barely fit those disks.
At its rate for 150M it would take 54 s, or 3.2 times as long. The builds took turns in blocks of three runs, not singly.

In the first row one store node's host starved it, and its links were paced down to 3 MB/s. It was the first holder of a sixth of the files, so the upload waited up to 25 s for its last parts.

| Where a warm run of 300M rows goes | s | Limit |
|---|---|---|
| The command's start. It loads 3,000 classes; the first MB left after 1.2 to 2.0 s, against a target of 0.5 | 2 | |
| Sending, at 300 to 400 MB/s packed | 12 | **The stores' links.** They send each byte five times, twice to each other and three times to holders, at 300 to 350 MB/s each: 9 s. The sender's link needs 4.3, and builders use 2 cores of 8 |
| From the last byte to live | 2.5 to 3 | The last saves and fetches, then 1 s of indexing |

The guards were missed, as they are on these machines with 0.2.0. In the worst window, the replaced table's lookups had a p99 of 33 to 41 ms (35 for 0.2.0), and its edits were visible in 184 to 643 ms (373).

A new table's first replace was slow each time. At 300M rows its shards changed holders at the commit, and five nodes fetched 0.5 to 1.3 GB each after the last byte. [The balancer was levelling them](placement.md#a-new-tables-first-replace).

### A fault 3 s into a replace

150M rows under the load, one run each, with 1,000 rows checked after each.

| | None | Builder killed | Builder frozen | Store | Serving node | Committer | Pointer node |
|---|---|---|---|---|---|---|---|
| Live on the living copies, s | 7.9 | 9.8 | 11.6 | 9.7 | 11.6 | 9.6 | 10.0 |
| Sent, GB | 1.95 | 2.16 | 2.81 | 1.95 | 1.91 | 1.97 | 3.06 |

All are within 1.5 times. The bytes don't tell resent parts from pieces that went unpacked, so "under a tenth is sent again" is not shown. Whether the pointer node was the leader was not noted, and edits' waits were not timed for each fault.

### Third sitting

The question: now that a shard's holders pass its rows on to each other, what bounds a replace on separate machines?

Other machines of the same sizes, with no load, and with neither 0.2.0 nor the bare link timed. A first load of 300M rows took 26.8 s, and three replaces 16.6, 22.8 and 14.4, with 1,000 rows checked after each.
The stores sent 3.4 times the rows' bytes and not 5, and the serving nodes passed on the rest. But **the runs show no gain in time**, and what now bounds them was not traced. Two of the 20 serving nodes held no shard.

## Tried, and left

| | |
|---|---|
| An ahead-of-time cache for the command | The first part left after 1.1 s in place of 2.0, on an overloaded machine. It needs a training run for each JDK and place, and can't hold picocli's old classes. Not shipped. The command now reads only its own options, and loads HTTP and JSON on other threads; that was not timed by itself |
| A billion rows | Not measured. The file of 27 GB fitted neither the sender's disk nor its memory |
| A nightly file on several builders | Tested to be a difference, but not timed. That test found that parts beside the first didn't wait for its sample, and were stored whole |
