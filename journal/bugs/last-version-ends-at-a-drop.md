# A dropped table's last version was gone after a day

Names: rules4-6
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

Once `history_seconds` had passed, a restore or an export of the version just before a drop got 410. The promises keep it for `undo_seconds`, and older kept versions were still there.

## Cause

A drop passed on only the versions that were [kept already](kept-versions-end-at-a-drop.md).

## Fix

A drop and a new file share `History.keptAfter`, which adds the version that ends. A drop of a damaged table with `abandon_history` adds none. The first form kept that one too, and its damaged files then held up a neighbour's erasure for a week, which `ErasedBytesTest` showed.

## Cost

A dropped table's last file stays in the store for a week. A drop takes one of the three places, as the promises say, so the oldest kept version may go.

## Test

`KeptVersionsTest.droppedTableComesBackWithItsMergesAndEditsAfterTheHistoryHasExpired` failed without the fix. `keptVersionsOutlastADrop` now demands versions 2 to 4, where it had 1 to 3. The simulation's ledger demands the same.
