# Pipelined lookups with a token waited their 2 s in groups, one after the other

Names: reads-11
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

The last of 1,000 pipelined lookups for a version that the copy lacked was refused after 8 s.

## Cause

A connection runs 256 waiting commands at a time, and each got the whole wait from its turn.

## Fix

`Arrivals` notes when a connection's bytes came, and a wait counts from then. The time that the connection already kept would not do: under a steady pipeline it never moves, so no command would wait at all.

A connection reads at most 64 KiB ahead while its commands wait. Commands that are still in the socket begin their wait when they are read.

## Cost

A few small objects for each connection.

## Tests

`ArrivalsTest` is of the new class, so it could not fail before. The whole wait can be shown only with a clock, which the script does.
