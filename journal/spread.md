# Spreading a table to 20 copies

**Problem.** A replace of 150M rows on 20 copies took 66 to 72 s, of which 49 to 55 came after the file's last byte. Lookups and
edits missed their guards while it was staged, and by far more for 20 s after the switch.

Figures are from virtual machines with 4 cores on shared hosts, whose links are tunnels. Those links differed by a factor of
seven between machines, and by four between sittings, so only figures from one sitting can be set side by side.
[The docs](runs-on-many-machines.md) have the final runs.

## 1. Deleting stalls the network, not the processor

The first probe woke every millisecond while 4.5 GB was deleted at once, and saw no stall over 2 ms. Timing a datagram's round trip
showed it. The machine hands freed memory back to its host, and its network seems to stand still meanwhile.
`experiments/spread/freeing.py`, one machine for each pace:

| | Worst p99 of a round trip in 10 s, ms | Longest, ms | CPU, s |
|---|---|---|---|
| Idle | 1.9 to 2.7 | 6 | |
| Deleting about 3.5 GB at once, on three machines | 171 to 307 | 351 | |
| Deleting at 100 MB/s | 50 | 73 | |
| At 32 MB/s | 18 | 39 | |
| At 16 MB/s | 9.7 | 18 | |
| **At 8 MB/s** | 3.4 | 19 | |
| Writing 4.5 GB of new files | 3.1 to 4.0 | 10 | 10 to 15 |
| **Writing over old ones** | 2.5 to 4.3 | 12 | 0.3 to 0.8 |

So both are used (`Trash`). Old files are renamed and deleted at 8 MiB/s, and a serving node writes its next download over one of
them. The price is that space comes back over 10 to 20 minutes, unless the disk is short of it. Store nodes only pace: a reader may
still have the old file open, and would report the new bytes as damage. The first rule for "short" was a quarter of the disk, which
turned the pace off on these machines, whose 24 GB are what is left of 252.

Builders free their rows, not files, and that stalls them too. It slowed the end of staging, which the builder directs, from about 75
to 55 MB/s on the last copy. The rows are now freed after that. The stall itself remains, and would be felt by another role on the
builder's machine: with a store node there, edits were acknowledged in up to 195 ms at p99.

## 2. Passing on the compressed bytes

| Where a copy finds them | Cost | |
|---|---|---|
| It compresses for each neighbour | About 15 CPU seconds a pass, beside the lookups | Only when the next way has none |
| **It keeps the last 384 MiB as they came, in files, for 20 s** (`PackedFiles`) | One more write, into pages that are used again | Chosen. The kernel sends them |
| It keeps all until the commit | Half the table again, in a page cache that already holds it twice | |

The costs are reasoned. A link now carries 2.5 GB each way, not 4.7. Files are opened and compressed off the event loop, which then
only calls `sendfile`, and no loop of a serving node was more than 13% busy while staging. So they got no port of their own, which every
firewall would have had to learn. With TLS the HTTP loop also encrypts them; that was checked for answers, but not timed.

## 3. The rebase read 500 MB

The builder's link showed 300 to 540 MB *arriving* after the last file was saved, for 3 s, with 60M rows and about 10,000 edits. Each
key cost two frames of 17 KB from each of two bases. Store nodes now unpack reads of up to 8 KiB, and the traffic no longer shows. Patches gain
the same. S3 can't do it.

## 4. Bytes in flight

One replace each on 20 copies, in this order, from the last byte to live. Lookups' p99 was 5 to 11 ms with no replace running.

| Files received, sent at once; puts; window | Live, s | Lookup p99, ms | Edit visible p99, ms |
|---|---|---|---|
| 3, 3; 6; 192 KiB | 30 | 12 to 20 | 108 to 179 |
| 2, 2; 5; 192 KiB | 35 | 8 to 10 | 87 to 143 |
| 3, 2; 5; 96 KiB | 48 | 7 to 10 | 55 to 105 |
| **2, 3; 6; 192 KiB**, on a later cluster with a faster builder: the first replace | 28 | 9 to 16 | 70 to 220 |
| The same: the next two | 23, 24 | 6 to 10 | 64 to 157 |

The first and fourth rows wrote into memory that the machines had not used before, which kept some 80 to 98% busy. So the
first row overstates what a third file costs. The tunnels alone take more than a core of the four. No row holds both guards, and the
smaller window pays 13 s for coming close to one.

A builder had up to ten puts in flight, and saved faster than the copies could take the files. It now has two for each store node.

## 5. A slow machine

Ties went to the node that had sent least, so a slow one was chosen whenever it was idle, and held up those that fetched from it. One
that lacks six more files than the median now sends nothing, isn't the first to fetch a file, and receives three at once. On the
machines, the slowest node then took in 85 MB/s and sent next to nothing. It still decides when the table is live on *every* copy.

## 6. Copies that come late

Nobody directs them, so each asks up to eight other holders for a data file before the store, and starts at a file of its own
(`LateRoutes`). In a model of 16 or 19 copies made at once, the store sends under 4 passes and no node 2. This was not timed on machines.

## One machine

Three alternate runs of two replaces of 100M rows, on an idle machine with 32 cores, around the commit that made changes 1, 2, 5 and 6: a median
of 6.4 s before (6.0 to 6.5) and 6.2 s after (5.4 to 7.4). The limits of section 4 apply only between hosts.

## Left

- The two phases still follow each other: the file arrives, and then 0.6 times its bytes spread at the pace of links that are busy both
  ways. That is about 1.8 times the arrival. To overlap them, every copy would have to [sort for itself](shipping.md#files-runs-and-differences).
  A compressed upload would shorten the first phase, and was not tried.
- A node's first replace has no old files to write over, and shows it in the tails.
- Windows bound the queues only roughly. A rate that follows the measured round trip might hold the edits' guard at less cost.

## Later: row files, which spread while the file arrives

150M rows under the load, on machines whose figures are in [link-pace.md](link-pace.md#the-windows-last-figures).

| Stage | Limit | Reached |
|---|---|---|
| Uploader's link, 1.62 GB | 92 MB/s: 17.7 s | 23 to 29 s |
| Builder to the stores, about 1.7 GB | 146 to 274 MB/s bare | Keeps up at 70 to 100 |
| Copy to copy | 200 MB/s bare at the median, but the tunnel takes a core for each 100, and the load one more, of four | 50 to 65 MB/s at 2.9 cores; 25 to 45 on a node whose host withholds two cores |
| Index | About 21 ns a row of work, and as much again in the kernel: 0.8 s on four cores without the kernel's | 2 s on a fast machine, 5 s on a slow one |

| Tried | Result | |
|---|---|---|
| The window of 192 KiB | 82.6 s. A loaded tunnel's round trip is 8 to 30 ms, so the slowest copy got 25 MB/s of a link that gave 68 | |
| No window where the kernel uses BBR (4f3cb00) | 41 to 43 s, together with the next two rows and a different slowest machine. By itself: 9.7 s for 16.0, on three copies | **Taken back.** The guess was that BBR keeps queues short. With a dozen flows into a link of 400 Mbit/s, edits waited 778 ms for 236 |
| Five files at once for a node that lags, not three | Not timed by itself | Kept |
| Files of zeros for the index to be written over (`Blanks`) | Not timed by itself. A fast machine's index took about 3.1 CPU seconds for each 100M rows, and 4.3 before, in different runs | Kept. It moves the cost before the last byte, and gains nothing on a copy that is behind |
| Three files at once and four sent, for every node (824f16b) | 44.4 and 45.3 s, against 40.6 to 43.3 | Taken back: the copies were short of cores, not of turns |

What is left: a window that follows the prompt lane's round trip. `BulkPace` on `IncomingBody` would be the place. It was not built, because
these links stall for 35 ms without any bulk traffic, and a pace that takes that for its own doing would sink to its floor. [It has since been built](link-pace.md), on the sending side.
