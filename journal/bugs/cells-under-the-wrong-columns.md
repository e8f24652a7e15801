# A file's cells were stored under the wrong columns

Names: feeds-1
State: fixed

`Widening` has since gone, since columns have ids. See [column ids](../column-ids.md).

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A replace was sending `sku,name,cost,price` while `price` and `owner` were added to its table. It got 200, and every row had its cost under `price`.

## Cause

The file's columns were put into the table's new order, but `Widening` only inserted empty cells, and took the others to keep their places.

## Fix

`Widening` moves each cell to the column of its name. A file that was read under another key than the table has by then is sent again.

## Cost

None. Rows that were stored wrongly stay so until the file is sent again.

## Test

`ColumnChangesTest.fileThatArrivesWhileOneOfItsNewColumnsIsAddedKeepsEachCellInItsColumn`.
