# A file of duplicates ended a serving node

Names: suspected (IndexWriter)
State: fixed

## Who found it

A model, by reading and with a throwaway script. A model fixed it.

## How it showed

A file had 8 million short rows, each twice. Its upload ended a serving node of 256 MB.

## Cause

Indexing kept a partition's duplicates as objects, of about 450 bytes for a row of 10, and all the lists of one index file until its end. The number of threads that do this, each of which also kept a buffer for a whole row file, followed the cores alone.

## Fix

Duplicates become bytes after each bucket. Lists past 4 MiB are dropped, and found again once the lines are written. There is at most one such thread for each 128 MB of heap, and at least two, and their buffers give way to other needs.

## Cost

A file with very many duplicates is indexed twice. The index's bytes are the same.

## Test

`RowSetTest` now checks, for every set, that the second pass gives the same file. `duplicatesAreIndexedInAHeapThatCannotHoldThemAsObjects` there indexes them in a JVM of 28 MB, and fails if they stay objects.
