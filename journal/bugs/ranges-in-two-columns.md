# A file of first and last addresses became a table of single addresses

Names: report-2
State: fixed

## Who found it

An independent tester, which is a model. A second model fixed it, and a third checked the fix and wrote this.

## How it showed

With `match=cidr`, `start_ip,end_ip,country` was taken, and only the first address of each range was found.

## Cause

A range was one column, and a bare address is a valid range.

## Fix

Such a file is refused, naming `range_end=` or `range_prefix=`. These load it in any format, as one row for each prefix of a range.

## Test

`RangeFilesTest`, and `RealFilesTest.aFileOfFirstAndLastAddressesAnswersForAllBetweenThem`.
