# The command line refused a sound file if a row like `(3 rows)` ended one of its parts

Names: part-that-ends-like-a-report
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A large file of one column was refused as a report, though the row was not its last.

## Cause

The cluster reads each part as a whole file, and doubts such a last line.

## Fix

A part goes on for up to eight more reads, until it ends in another row.

## Cost

None. A list that has hardly any other rows may still need `report_lines=keep`, which the refusal names.

## Test

`SplitterTest.noPartButTheLastEndsInARowThatLooksLikeAReportsLastLine`.
