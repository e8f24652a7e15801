# Midnight: short uploads pass long ones

A model designed, wrote and measured this.

## The problem

A builder's parser was first come, first served. With twelve large replaces at once, all ended late, and an upload of 100,000 rows took eight times as long as alone. A table's hash chose its builder, so the busiest got 1.67 times the mean.

[Sharing parts](many-builders.md) levels the builders. This is about the order within one.

## Options

These were reasoned, and only the last was built.

| Option | |
|---|---|
| Admit a few uploads at a time, the shortest first | A stream or an upload in parts has no size beforehand, and a slow sender would hold its place |
| Equal shares for tenants | An upload of a second beside ten long ones takes eleven, and equal ones all end late |
| The least served first | Short ones pass, but equal ones still end together |
| **Classes by the bytes so far, and the oldest first within a class** (`Precedence`) | Chosen. It orders only chunks that have arrived, so a slow sender holds nothing |

A class spans a factor of four. An upload's bytes count once for each that its tenant is running, so many uploads buy no more than one. The bytes are those of all builders, or they would disagree and the client would take a
builder for slow. One chunk in eight goes by age, so nothing stands still. Half of the text's memory is kept for the best class, or long uploads would fill it with chunks that wait.

## On separate machines

The machines of [the second sitting](many-builders.md#second-sitting), in one run. Each of five senders ran this, so that there were ten replaces of 100M rows, 170 small uploads a second, and the load on 50,000 tables.

```sh
almanac bench midnight --cluster cluster.json --cli --large 2 --rate 34 --tables 10k --tenants 3k --other-rows 2M --edits 800 --hot-edits 60 --keys 110k --start-at T
```

Their set-up ran late, so they began 0, 6, 11, 14 and 15 s apart from the first. No answer was wrong or lost, and no request of the load was refused. 0.2.0 was not run beside it, nor was the order timed by itself.

| | Target | Measured |
|---|---|---|
| All live, from the first start | 1.5 times the 29 s that the stores' links need | **About 55 s** |
| Each, from its own start | | 12 to 16 s for the first four, and 26 to 41 for the rest |
| The builders' CPU time, off their mean | 20% | 13 to 20%, by the sender's window |
| A small upload, due to live: the median | Twice as long as alone | 103 to 117 ms, against 83 to 110 |
| The same, p99 | 1 s | 421 to 635 ms |
| One of 100,000 rows: the median, by sender | Twice as long | 0.5, 0.6, 0.7, **1.3 and 4.2 s**, against 0.5 to 0.6. The longest took **15 s** |
| Others' lookups, and edits visible: p99 of the worst window | 5 and 100 ms | **48 to 121**, and **401 to 416**. The senders' four cores were full, which counts in these |

The wrong guess was that the parser is where uploads meet. Here the builders had cores to spare, and the stores' links were full. A file of 100,000 rows is one put, which we take to have waited in the builder's line of
large ones. Puts of up to 4 MiB now have a line of their own. **That was not measured.** The line of large puts is still first come, first served, so `Precedence` counts for less where the store is the limit.

## The storm

10,000 uploads of 1,000 rows were live in **14.0 s** there, against a target of 10, in one run under the load and in processes a minute old. The hot table's edits were visible in 979 ms at p99.
Nothing was changed for it. [The window](small-uploads.md#the-windows-price) lets about 64 such uploads be in flight on four builders and two committers, which at 90 ms each gives that rate. That was not traced.
