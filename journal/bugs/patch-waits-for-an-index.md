# With no copy of a large table, a patch waits until it is indexed

Names: reads-15, patch-waits-for-an-index
State: open. It is fixed only for a few edits at a time

## Who found it

Independent testers, which are models. A model looked for a fix.

## How it showed

The only holder of a table of 6M rows was killed, and a patch then waited 12.3 s.

## Cause

A patch must read its row. The store has row files in the order of their upload and no index, so a builder must fetch and index them all.

## Fix

Row files are now sorted into 256 stripes, so one key needs a 256th of them. A builder opens that stripe first, and the rest of what is lost afterwards: see [shards](../shards.md#with-every-holder-lost).
More edits than a builder can open stripes for [still wait for the rest](../cluster-limits.md#patches-with-every-holder-lost).

## Tests

`TimelyLookupsTest.patchNeedsNoDownloadOfTheTableWhenEveryCopyIsLost`, and `ShardedFileTest.withEveryHolderLostAPatchWaitsOnlyForItsOwnStripe` with its two neighbours. One of those is expected to fail.
