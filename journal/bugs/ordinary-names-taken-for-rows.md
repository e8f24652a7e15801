# Ordinary headers and the code `SUM` were refused

Names: ordinary-names-taken-for-rows
State: fixed. No release had it

## Who found it

An independent tester, which is a model, and which also fixed it.

## How it showed

`Address Line 1` above `12 High Street` and `date-of-birth` above `1990-01-02` were taken for rows. A share or airport with the code `SUM` was taken for totals, and `report_lines=skip` would have left it out.

## Cause

A shape was only the punctuation between words and numbers. The labels of totals were matched in any case.

## Fix

A name that starts with a word is unlike a cell that starts with a digit. `SUM` without a colon is a code.

## Cost

A row of totals that is labelled `SUM` is refused only if it adds up a short file. Below more rows it is stored, which is [still open](report-lines-that-look-like-rows.md).

## Test

`CsvLayoutsTest.wellFormedFilesThatResembleOthersComeBackAsWritten`.
