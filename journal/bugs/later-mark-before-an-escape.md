# With escape=backslash, a joined shard's header became a row

Names: try9-4
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

Two files were joined, each with a byte-order mark, and the second began with an unquoted cell such as `last\, first`. Its header was stored as a row. Without headers, that key began with the mark.

## Cause

`Rewriter` put quotes around the cell with the mark inside them, so `RowReader` saw no mark at the row's start.

## Fix

A mark at a row's start is written out as soon as it is whole, and the cell begins behind it. That replaces the special case for a quote behind the mark.

## Cost

None that is known.

## Test

`CsvLayoutsTest.laterMarkIsNoticedBeforeACellWithEscapes`, which fails without the fix.
