# One column was read as a title and a table, and a header as a title

Names: the fixable part of files-known-15; the suspected header `,team`
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

`pattern`, a blank line, `foo|bar` and `red|blue` became two columns and one row. The header `,team` was told to use `skip_lines=1`, which would have lost a row.

## Cause

Any single line above a blank one counted as a title. A header with one filled cell counted as a possible title, wherever that cell was.

## Fix

Above bars, a title is skipped only if the next row stands above numbers or the like. Above semicolons, a title with a space is enough too. Otherwise the file is refused, with both options. A first row that starts with an empty cell and has no blank line below it is the header, and is refused for its unnamed column.

## Cost

Some titled files with bars or semicolons need `skip_lines=`.

## Test

`CsvLayoutsTest`: two cases of `whatIsInDoubtIsRefusedWithTheOptionThatSettlesIt`, and `headerWithAnUnnamedFirstColumnIsNotTakenForATitle`. They failed before the fix.
