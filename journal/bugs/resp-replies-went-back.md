# On one RESP connection, a copy answered version N and then N-1

Names: reads-6
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A pipeline of `LOOKUP t N a` and `GET t:a` got the new row and then the old one. Pipelines that a node forwarded went back too: 128 of 211,500 replies under constant edits.

## Cause

Commands behind one that waited ran at once, and their replies were queued with what they had found. Forwarded reads end in any order.

## Fix

Reads still run side by side. `OpenReads` compares each with the earlier open reads of its table, and runs it again after them if it found something older. Once one of a connection's gathered reads has looked anew, so do the rest.
Holding up everything behind a waiting lookup was dropped: it would run every forwarded pipeline one command at a time.

## Cost

While a connection has a read that waits, its other reads are answered one by one, and those of the same table count against its 256 open replies. Under constant edits, one run of a forwarded pipeline with tokens got 8,400 replies a second where it had got 26,000, on a busy machine. At a holder it got 85,000 for 96,000.

## Tests

`RespPipelinesTest.readBehindALookupThatWaitsIsNoOlder`, which failed before the fix. A throwaway script saw no reply go back in 745,000, forwarded or not.
