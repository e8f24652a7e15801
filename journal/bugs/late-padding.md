# Padding that began after row 32 was stored

Names: padding, a part of files-known-15
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

Keys such as `h33   ` were committed with their spaces if the first 32 rows had none, and no lookup found them. Each cut part was judged by its own first rows, so the command could refuse a file that one request took.

## Cause

Padding was judged from a sample, and a key's only if it followed a pattern.

## Fix

`Padding` judges each row by itself. It refuses unquoted spaces around a key, around a cell whose name has them too, and before quotes. The sample's rules are deleted.

## Cost

A file with even one such key needs `trim=true` or `trim=false`. Of the 239 CSV files in the packages vega-datasets and statsmodels, 4 are refused for padding. One of them has the single key `Kansas ` among sound ones, which used to be stored. The quick way through plain lines reads one more byte of each row, which was not timed. A file with a padded name no longer takes that way unless it has the option.

## Test

`CsvLayoutsTest.paddingIsRefusedWhereverItBegins`, which failed before. `wellFormedFilesThatResembleOthersComeBackAsWritten` had a file with padded keys, which is now among those in doubt. `PlainLinesTest` runs its old texts with `trim=false`, and again without.
