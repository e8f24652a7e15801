# A damaged second run called a committed upload refused

Names: try27-3, damaged-second-run
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

`almanac upload` committed, lost its replies and ended with exit 8. It was run again under its key, as advised, and one bit of that body changed on its way. It ended with exit 5 and `digest_mismatch`.

## Cause

The client called a damaged body refused unless another attempt of the same call was unsettled. A key that the caller gives may have had attempts in other calls.

## Fix

A body that gets `digest_mismatch` or `broken_body` is sent once more, which gets the key's outcome. If it is damaged again, the outcome is unknown.

That holds for zstd that the caller made too. This page used to name that as an exception, but 0.4.0 no longer had it.

## Cost

A broken zstd file is sent twice. A first call that is damaged twice ends as unknown and not as refused.

## Test

`RetriesTest.damagedFileIsSentAgain`, `fileThatIsDamagedTwiceLeavesTheOutcomeUnknown` and `packedFileThatIsDamagedTwiceLeavesTheOutcomeUnknown`, which failed before the fix. `callersZstdThatIsDamagedTwiceIsNotCalledRefused` has the caller's zstd.
