# With no copy of a large table, a patch waits until it is indexed

Names: reads-15, patch-waits-for-an-index
State: open. It is fixed only for a few edits at a time. A fix for more was tried and not kept

## Who found it

Independent testers, which are models. A model looked for a fix.

## How it showed

The only holder of a table of 6M rows was killed, and a patch then waited 12.3 s.

## Cause

A patch must read its row. The store has row files in the order of their upload and no index, so a builder must fetch and index them all.

## Fix

Row files are now sorted into 256 stripes, so one key needs a 256th of them. A builder opens that stripe first, and the rest of what is lost afterwards: see [shards](../shards.md#with-every-holder-lost).
More edits than a builder can open stripes for [still wait for the rest](../cluster-limits.md#patches-with-every-holder-lost).

## What was tried for more edits

A builder opens a batch's stripes first only if they are at most a quarter of what is lost. A model took that condition out, and the expected failure then passed, because the test stalls only the opening of the rest.

On real nodes it gained nothing. The only holder of 24M rows was killed, and the builder began with an empty disk. A batch of 500 patches was sent, beside 15 single patches a second for 4 s. Each side ran three times, on a busy machine.

| Wait, s | Without | With |
|---|---|---|
| The batch | 2.3 to 2.5 | 2.4 to 2.6 |
| Single patches, the median | 0.3 to 0.4 | 1.9 to 2.1 |
| Single patches, the longest | 2.0 to 2.2 | 3.9 to 4.3 |

500 random keys lie in about 220 of the 256 stripes, so the builder indexes most of the table twice. The change was not kept. An index in the store would end the wait, but that is a new stored format, and was not tried.

Since 0.4.0 every patch [reads its row before its table's turn](../rows-before-the-turn.md), and it [gives up its place](limits4-1.md) while it waits, so it holds up no put or deletion. The wait itself remains.

## Tests

`TimelyLookupsTest.patchNeedsNoDownloadOfTheTableWhenEveryCopyIsLost`, and `ShardedFileTest.withEveryHolderLostAPatchWaitsOnlyForItsOwnStripe` with its two neighbours. One of those is expected to fail.
