# Lookups got another key's row, even another tenant's

Names: hazard4-1, hazard4-2, client4-1, rights4-1
State: fixed

## Who found it

Three independent testers, which are models, each by itself. A model fixed it.

## How it showed

Beside 150 idle clients with local tables, 8 rows of 314,134 were wrong and labelled fresh. It took only RESP without TLS, and no fault.

## Cause

All connections of an event loop read into one buffer, which belonged to the loop's `Inbox`. A connection that follows tables moves to another thread, and was given another allocator there.
But Netty makes a channel's receive handle once, and keeps it. So two threads cleared and filled one buffer. A command was lost or went to another connection, and each later reply then met the wrong lookup.

No test could see it. Each test of following ran alone on its cluster, and the checker's nodes mostly had one event loop, few followers and no optimizing compiler.

## Fix

The buffer belongs to the thread that reads, whichever handle asks for it. [The list of all reused memory](../reused-memory.md) has the rest of the kind, and the checks that came with it.

## Cost

One look at a thread's local for each read, which was not timed. The followers' thread has a buffer of 64 KiB.

## Tests

`InboxTest` plays the two threads in order, and [`CrosstalkTest`](../crosstalk.md) runs a real node. Both fail on 23e23281.
