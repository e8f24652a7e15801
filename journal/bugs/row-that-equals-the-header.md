# A row that equals the header was left out

Names: a part of files-known-15
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

`word,plural`, `cat,cats`, `word,plural` was committed as one row.

## Cause

With several columns, the header's line was always taken for the top of a joined shard.

## Fix

It is skipped only where it can't be a row: behind a byte-order mark, in a report with an underline, or where a name is a word above nothing but numbers, addresses or codes. Otherwise the file is refused, naming `report_lines`. A cut part's note carries the verdict on its file's first rows. Refusing every repeated header would be simpler, but would stop most joined files for nothing.

## Cost

Joined files whose columns are all words need `report_lines=skip`. So does any joined file that the command of 0.4.0 cuts into parts, since its notes lack the verdict.

## Test

`CsvLayoutsTest.whatIsInDoubtIsRefusedWithTheOptionThatSettlesIt`, which failed before, and `SplitterTest.everyPartJudgesARepeatedHeaderAsTheFilesFirstRowsDo`. The case of `LeftOutLinesTest` that skipped such a row now passes the option.
