# A file of first and last addresses became a table of single addresses

Names: report-2, public-1
State: fixed

## Who found it

Independent testers, which are models. Other models fixed it.

## How it showed

With `match=cidr`, `start_ip,end_ip,country` was taken, and only the first address of each range was found. After a first fix, so were `pool_start,pool_end`, and a first address with a count.

## Cause

A range was one column, and a bare address is a valid range. The first fix judged each row alone, mostly by a short list of names.

## Fix

Such a file is refused, naming `range_end=` or `range_prefix=`. These load it in any format, as one row for each prefix of a range.

One row can't tell a range from a host and its gateway, so `RangeColumn` judges each column by its first 64 rows that hold an address or a number, whatever it is called. [The readers' page](../../readers/README.md) has the signs.

Two leads were left as they are. Nested ranges that share a prefix get `duplicate_key`, which loses nothing, and the manual gives the cure. `range_prefix=` on a column of counts reads them as the lengths that its user said they are, and any count over 32 refuses an IPv4 file.

## Cost

Hosts that look like ranges need `range_end=none`, as one host for each subnet with a gateway above it does. Files whose ranges all have two addresses, or mostly cross each other, look like hosts, and are noticed only by their names. That remainder is [open](ranges-that-look-like-hosts.md).

## Test

`RangeFilesTest`, nine of whose cases fail without the second fix, and `RealFilesTest.aFileOfFirstAndLastAddressesAnswersForAllBetweenThem`.
