# With no copy of a large table, a patch waits until it is indexed

Names: reads-15
State: open

## Who found it

Independent testers, which are models. A model looked for a fix.

## How it showed

The only holder of a table of 6M rows was killed, and a patch then waited 12.3 s.

## Cause

A patch must read its row. The store has row files in the order of their upload and no index, so a builder must fetch and index them all.

## What was tried

No code was tried. A scan for the one key reads as much as the indexing does. Committing the patch unread would answer 200 for a row that doesn't exist, and skip its conditions. An index in the store would fix it, and is a new stored format.

## Tests

`TimelyLookupsTest.patchNeedsNoDownloadOfTheTableWhenEveryCopyIsLost`, which is expected to fail.
