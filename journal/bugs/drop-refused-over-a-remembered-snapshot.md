# A damaged table's drop was refused as `table_damaged`

Names: drop-over-a-remembered-snapshot
State: fixed

## Who found it

A model, in the simulation, while it tested [erasures beside damaged packs](damaged-pack-holds-up-erasures.md).

## How it showed

A segment with a table's snapshot and outcomes was lost while the committer still had that snapshot in memory. A drop with `abandon_history` was told to drop the table.

## Cause

A survey that can't read the snapshot lists no lost files. So the salvage kept the lost outcomes, and the drop then failed to read them.

## Fix

The committer salvages a second time, once the first has saved the snapshot again.

## Cost

None.

## Test

`ErasedBytesTest.damagedPackWithPurgedRowsGoesOnceNoPresentVersionNeedsIt`, which failed at its drop.
