# Rows that look like a header, a repeated header or an underline are left out

Names: rows-that-look-like-a-header, files-known-15, audit-3
State: open. audit-3 is fixed

## Who found it

Independent testers, which are models. Another model fixed it.

## How it showed

A map of hosts to teams without a header lost its first row. So does a list of plain words. A row that equals the header was skipped, and so were two dashes under each name.

## Cause

Only a cell of a known type put a first line in doubt.

## Fix

A first line is also in doubt if a cell comes again in its column, has the shape of those below, or is one of several numbers in no order. Pairs of dashes need `report_lines`. See [the decision](../asking-about-files.md).

What stays open: `alice`, `bob` is byte for byte a list with a header. [A row that equals the header](row-that-equals-the-header.md) and [late padding](late-padding.md) are fixed.

## Cost

A new table whose column's name is also one of its first values needs `skip_lines=0`.

## Test

`CsvLayoutsTest.whatIsInDoubtIsRefusedWithTheOptionThatSettlesIt`. `listOfThreeWordsKeepsThemAll` shows what is left, as an expected failure.
