# A node that is cut off calls a new table missing

Names: table-not-found-in-a-cut
State: open

## Who found it

A tester, which is a model. Another model narrowed it.

## How it showed

A table was made while a remote zone was cut off, and a node there answered `table_not_found`. In the cut's first five seconds that could come with `stale: false`, though the barrier for that name had failed.

## Cause

The node can't hear of the table.

## Fix

A name that no barrier has checked is now labelled stale at once. A lookup with `min_version` gets 503, as before.

The rest has no fix that keeps the promises. To the node, a cut in which the table was made is the same as one in which it wasn't, so it must answer both alike. In the second it has promised to report the missing table.
A 503 for all missing tables would stop every enricher in that zone at its first tenant without one. The labelled answer is the table's state before it was made, just as a row that was added in the cut is missing.

## Cost

None.

## Test

`RemoteZonesTest.tableThatIsMadeDuringACutIsNeverCalledMissingWithoutTheLabel` failed without the change, and `AbsentTablesTest` now demands the label from the first lookup. `tableThatIsMadeDuringACutIsNotCalledMissing` is expected to fail.
