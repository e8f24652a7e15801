# A damaged retry of a committed upload was told that nothing was written

Names: try19-1, damaged-retry-of-a-committed-file
State: open

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

The reply to a committed upload was lost, and one bit of the retry's gzip body changed on its way. The retry got 422, though it carried a digest, and `almanac upload` ended with exit 5, 3 times of 3.

## Cause

`Uploads.isOfAnotherFile` took a body that stopped the parser for another file, without reading on to where its digest is checked. [The first attempt](damage-long-before-the-end.md) had the same mistake.
And a zstd body that can't be unzipped gets `invalid_csv`, which the client took for the key's outcome.

## Fix

Such a body is read to its end before the 422, if it has a digest or is zstd. The refusal of zstd data that can't be unzipped has `"broken_body": true`.
The client treats that like `digest_mismatch`: if another attempt is unsettled, the outcome is unknown.

A later model gave `broken_body` to a retry whose gzip can't be unzipped and that has no digest. The Java client now takes a 422 for the retry of a stream, which has no checksum, as an unknown outcome.

What stays open is a plain body without a digest, from another HTTP client. It gets 422, since it is the very request of somebody who uses the key for another file, and that must be refused.
No fix can change that status. A flipped bit can turn the price 2 into 3, and a second file can differ from the first in just that price.

| Way | Why not |
|---|---|
| Give the first outcome to a body of the same length, or one that differs by a few bits | It confirms the second file, which was never stored |
| Answer with 5xx or `broken_body` | It breaks the promise of 422, and the second file's sender retries for ever |
| Require a digest | It refuses the plain `curl` that the manual accepts |

What can be true for both senders is to say what the key did. So a model gave that 422 a `committed_version`, and a message that the file is saved if this was a retry. A client that reads only the status is still misled.

## Cost

Two more fields in errors. A file that is really broken zstd, and whose first reply is lost, ends as unknown and not as refused.

## Test

`GuardHeadersTest.damagedRetryOfACommittedFileIsNotTakenForAnotherFile` and `retryThatCannotBeUnzippedSaysThatItsBodyIsBroken`, and `RetriesTest.retryThatCannotBeUnzippedLeavesTheOutcomeUnknown`. All failed before the fix, as did `damagedRetryOfAPlainFileLearnsTheVersionOfItsKey`.
`GuardHeadersTest.damagedRetryOfAPlainFileWithoutADigestIsNotCalledRefused` is expected to fail.
