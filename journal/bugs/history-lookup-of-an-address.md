# A lookup in the history missed an address that was in a range

Names: reads-5
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

In a table of ranges, `POST T/lookup` of 10.1.2.3 gave the row of 10.1.0.0/16, and `POST T/history/lookup` at the same version gave null.

## Cause

The history looked only for the address's own stored key, that of its `/32`.

## Fix

It looks for every range that could hold the address, and takes the longest that has a row. The order is the copies', also for an IPv4 address that is written as IPv6.
`edits/lookup` still takes exact ranges, since edits belong to those.

## Cost

33 keys are read for an IPv4 address and up to 130 for one in IPv6, for at most 100 addresses. That was not timed.

## Test

`HistoryTest.addressFindsTheLongestRangeOfAnEarlierVersion`, which failed before the fix. It also compares the reply with a copy's.
