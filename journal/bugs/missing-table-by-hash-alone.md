# A hash alone could call a table missing

Names: missing-table-by-hash-alone
State: fixed

## Who found it

A model, which read the journal. A model fixed it.

## How it showed

Only in a unit test, with two names that a search of a minute found to collide under one seed. A node's seed is random, so nobody could have aimed at it.

## Cause

The set of names that are known to be missing held a 64-bit hash of each, to save a cache miss.

## Fix

It holds the names too, and compares them.

## Cost

Two more cache misses for a lookup of a missing table, which were not timed. The same room holds an eighth as many names, and a forgotten one costs a barrier.

## Test

`AbsentNamesTest.nameWithTheHashOfAnAbsentOneIsNotAbsent`, which failed without the fix. The test of a crowded set has eight times the room, for the same number of names.
