# A header that has the shape of its codes is refused as a row

Names: header-that-looks-like-a-row
State: open

## Who found it

An independent tester, which is a model. Another model wrote the test.

## How it shows

A new table's file whose first line is a name such as `EAN13`, above codes of the same shape, is refused. The refusal names `skip_lines=0`, which loads it.

## Cause

The guard against [a file without a header](rows-that-look-like-a-header.md) goes by the shapes of the cells, and nothing else tells the two files apart.

## Test

`CsvLayoutsTest.nameAboveCodesOfItsOwnShapeIsTheirHeader` is expected to fail.
