# One host with a score got its file refused as ranges in two columns

Names: r1-vsync-2, lone-host-taken-for-a-range
State: open for a file of very few hosts and no networks. The rest is fixed

## Who found it

An independent tester of the fix for public-1, which is a model. A model worked on it.

## How it showed

A file of 1,000 networks and one host with the number 8 beside it was refused. So was a merge of that host alone. The release before took both.

## Cause

A column is judged by most of the rows whose keys are bare addresses, and one such row is most.

## Fix

A number isn't doubted while more keys are networks than are bare addresses, unless 64 are bare. A lone host still is: it looks just like one range with its count, and the refusal names the option that settles it.

## Cost

A few ranges with counts among many networks load as single addresses.

## Test

`RangeColumnTest`. Its first test failed without the fix, and its second is expected to fail.
