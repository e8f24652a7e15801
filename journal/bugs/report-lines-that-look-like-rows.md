# A row of totals was stored, and a title just above a list's header names its column

Names: report-lines-that-look-like-rows
State: open. The usual totals and titles are fixed

## Who found it

Independent testers, which are models. Another model fixed it.

## How it showed

`Total,3` became a row. `Staff`, `name`, `alice`, `bob` makes a table whose column is `Staff`. So does a title of over 100 rows.

## Cause

The same bytes are a sound table with the key `Total`, and a sound list with the entry `name`.

## Fix

A row with such a label and only amounts is refused, naming `report_lines`. An export quotes the label.

A label that may as well be a key, such as `SUM`, `total` or `Totaal`, is refused if its row ends a file of up to 30 rows and adds up the others. A list's first line is in doubt if it reads like a title and stands above a usual name, such as `name` or `email`. Neither rule refuses any of the 239 CSV files of the packages vega-datasets and statsmodels.

What stays open, and why:

- Unusual totals below more rows. Chunks are parsed side by side, and parts on other machines, so finding them takes adding up every column of every upload.
- Sums under any other label. An export is streamed, so it can't know that its last row adds up the others, and could then not be uploaded back.
- Refusing more labels without the sums would refuse `Total Fat` and the share `SUM`, and `report_lines=skip` would drop such rows.
- A title above an unusual name, which is byte for byte a list with a header.

## Cost

A real row such as `Total,3` needs `report_lines=keep`, and `report_lines=skip` now leaves it out. An export quotes all these labels.

## Test

`CsvLayoutsTest.whatIsInDoubtIsRefusedWithTheOptionThatSettlesIt`. `titleJustAboveTheHeaderOfAListOfWordsIsNotItsColumn` and `totalsWithAnUnusualLabelAreRefusedBelowManyRows` are expected failures. The first had `Staff` above `name`, which is now refused, so it has `surname`.
