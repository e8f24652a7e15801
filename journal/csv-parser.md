# Parsing CSV: a byte scanner, cut by reading quotes backward

All timings are from a shared 32-core machine with a load of 20 to 40 from other work. They are rough, so each is the best
of several rounds and comes with CPU time. They cover CSV in memory to finished keyed files, by
`experiments/csv-fastcsv/SortBench.java`.

## FastCSV or our own scanner

The library was to stay unless the whole job gained clearly. Both were built behind one class, the library in its cheapest
form (a callback, no strings for ASCII cells).

| 2.7 GB | Threads, rounds | Scanner | FastCSV |
|---|---|---|---|
| 100M narrow rows | 8, 8 | 2.3 s, 19 s CPU | 3.0 s, 25 s CPU |
| 100M narrow rows | 4, 3 | 4.6 s, 22 s CPU | 5.3 s, 23 s CPU |
| 100M narrow rows | 20, 3 | 2.1 s, 23 s CPU | 2.5 s, 39 s CPU |
| 80M rows, all quoted | 20, 3 | 2.0 s, 19 s CPU | 1.6 s, 28 s CPU |
| 100M rows with an accent | 20, 3 | 1.6 s, 24 s CPU | 2.2 s, 40 s CPU |
| 4M rows of 50 columns | 20, 3 | 2.4 s, 12 s CPU | 2.0 s, 15 s CPU |

The first line has the most rounds: the scanner saves a quarter of the time and of the CPU. It used less CPU in every case,
while wall times at 20 threads went either way with the machine's load. Lookups share the cores, so CPU decided it. The
library has to decode to chars that we then encode again. It remains the oracle in `CsvFuzzTest`.

UTF-8 is validated by the JDK's decoder, once a chunk: about 1% of the profile for ASCII. gzip framing is ours, around the
JDK's `Inflater`, because `GZIPInputStream` would block a thread for each slow sender.

## Finding record boundaries

Only the third of these was built; the others were ruled out by reasoning.

- Quote parity, as in the first spike: one `5" disk` inverts it for the rest of the file.
- A forward state machine: exact, but serial work for every quote of a fully quoted file.
- Reading runs of quotes backward from the end of a piece. An odd run that doesn't follow a separator or a line break leaves
  the state "outside" whichever it was, so the search stops there: after a few bytes in a quoted file, and after one pass of
  32 bytes a step in a file with no quotes. Nothing is speculative, so nothing is parsed twice.

## Titles

`Prices` above `sku,price` looks the same as a single column with an unquoted comma in each row, which must be refused. We
take a title as certain only when a blank row follows it. Otherwise the file is refused with a message that names the title.
The case that needed looking ahead was a title above a semicolon table, which would have been read as a valid single column.

A NUL outside quotes is refused, since it means UTF-16 without a mark or a zero-filled block far more often than a value.
Exports quote it, so it survives a round trip.
