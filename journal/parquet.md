# Parquet and JSON Lines

## The problem

Warehouses export Parquet and JSON Lines. They should take CSV's path after parsing, in parallel, and no file may take more than bounded memory. Nodes run with
`ExitOnOutOfMemoryError`, so one oversized allocation ends a builder.

## The library

| Option | For | Against |
|---|---|---|
| parquet-java with `parquet-hadoop` | The reference | Brings Hadoop, and reads a whole row group into memory |
| Hardwood 1.0 | No dependencies, parallel | Only reads. It decodes on threads of its own, outside the builder's lanes and budget |
| Our own decoders | Streaming and bounded by construction | Six encodings to keep right |
| **parquet-java's `parquet-column` and Thrift structures** | 5 MB and no Hadoop. The library decodes every value | We walk the footer and the pages, and write them |

Only the last was built. The others were judged from their documentation.

Reading the decoders' source showed that they trust the file. The run-length decoder allocates `int[8 * n]` for any `n` in a run's header, the delta decoder `long[n]`
for its count, and the prefix decoder `byte[n]` for a prefix. So four bytes can ask for gigabytes. `StatedSizes` checks those numbers before a decoder sees the page.
`ColumnPages.measure` reads all page headers of a row group first, and the group takes that much from `PageMemory` or is refused. A test that damaged files at random passed with the checks taken out, so another aims such a number at each page, and bounds what is allocated.

## Parallel reading

The footer is at the end, so the body goes to a nameless scratch file first. Keeping it in the store would cost three copies of bytes that are read once.

Cutting a row group into ranges of rows was rejected. A dictionary can make any row a megabyte, so a range's size is unknown, and skipping into a long page is quadratic.
Each row group is instead one cursor that ends a chunk by bytes, and groups run side by side. How far a group may run ahead follows from the budget: with a fixed four chunks,
PyArrow's groups of a million rows would have been half serial. A file with one huge group takes one core.

Chunks join CSV's `ChunkQueue`, so order, line numbers and the first error work as before. Both new formats block on a thread of their own, which took half the code of CSV's state machine.

## A column at a time

A model measured and wrote this section. Each value had gone through three calls whose target changed with every column, and each row was then checked and copied again.
Now a column is decoded 256 values at a time, a dictionary is spelled once, and `PlainRows` takes the rows that have no flaw. Any other row takes the old way, so errors are as they were.

`experiments/intake/Packs.java` on a busy Xeon, with old and new side by side. The files are DuckDB's, and the last two were not tuned on.

| Reading a row, ns | Before | After | The same rows as CSV |
|---|---|---|---|
| A long, a double and a string | 215 | 166, and 150 once fractions lost their loop | 30 |
| 50 columns | 3,890 | 1,520 | 410 |
| Events: a hash, a time, a path, a decimal | 784 | 561 | |
| People: an address, a date, a double of 17 digits | 719 | 473 | |

What is left is spelling numbers, Snappy, and one copy of each cell. A double with more than six decimals still goes through `Double.toString`. Packing typed values without spelling them was not built: it needs a second way into every codec.

JSON objects with an escape had each gone to a new parser of Jackson's, and Python escapes all that isn't ASCII. On the quick path, a line of free text takes 890 ns where it took 1,660. Lines without escapes take what they did.

## Types as text

ISO 8601 and Java's `1.0E7` were the obvious spellings. DuckDB's were chosen, since a source that switches from CSV to Parquet then changes no cell, and since they can be checked:
the test compares 17 types from six files with DuckDB's own text. A table of 3M rows from DuckDB and from PyArrow compared as unchanged. The same rows as DuckDB's JSON differed in
10%, because it writes the decimal `9.50` as `9.5` there.

## The columns of JSON Lines

The first object's fields fail on Spark's and BigQuery's exports, which leave nulls out. Reading the file twice would end streaming. Taking the table's columns would let a
renamed field blank a column unnoticed. So the columns are the fields of the first MiB, a later one is refused, and `columns=` settles it.

Variants of a sample file found one needless refusal: Python's `NaN` and `Infinity`.
