# A compaction repeated for ever beside a relocation

State: fixed

## Who found it

One story of the simulation in about 250. A model fixed it.

## How it showed

With a history that is shorter than one compaction takes, a table's writes waited for good.

## Cause

A compaction names its inputs by their addresses. Moving the table out of old segments gave the small ones new addresses, so the finished compaction was dropped and began again.

## Fix

A relocation leaves the inputs of running compactions and folds where they are, and a compaction's claim pins the snapshot that it reads.
Matching the inputs by their checksums was rejected: the old segments could still go while they were being read.

## Test

`UpkeepTest.mergeThatOutlastsTheHistoryIsCommitted`.
