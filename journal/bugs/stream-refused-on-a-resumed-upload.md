# The Java client refused a stream as a part of a resumed merge

Names: stream-refused-on-a-resumed-upload
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

`table.upload(id).putPart(n, Csv.of(opener))` was refused, also for a merge, a dry run or an upload with `expect_rows`. The fix of pipe-whose-writer-dies brought this.

## Cause

A handle that is made from an id doesn't know its upload's options, and assumed the worst.

## Fix

An upload's status has `merges` and `trusts_parts`, and the client goes by those.

## Cost

One request for the status before each part that is a bare stream.

## Test

`ClientOnClusterTest.streamReplacesATableThatExistsOnlyIfItsCallerVouchesForIt`. It failed with the fix taken out.
