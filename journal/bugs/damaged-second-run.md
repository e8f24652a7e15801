# A damaged second run called a committed upload refused

Names: try27-3
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

`almanac upload` committed, lost its replies and ended with exit 8. It was run again under its key, as advised, and one bit of that body changed on its way. It ended with exit 5 and `digest_mismatch`.

## Cause

The client called a damaged body refused unless another attempt of the same call was unsettled. A key that the caller gives may have had attempts in other calls.

## Fix

A body that gets `digest_mismatch` or `broken_body` is sent once more, which gets the key's outcome. If it is damaged again, the outcome is unknown.

Zstd that the caller made is refused if the second attempt can't be unzipped either and no attempt is unsettled, or a broken file would never get an answer. So a sound one that is damaged in both attempts can still be called refused.

## Cost

A broken zstd file is sent twice. A first call that is damaged twice ends as unknown and not as refused.

## Test

`RetriesTest.damagedFileIsSentAgain`, `fileThatIsDamagedTwiceLeavesTheOutcomeUnknown` and `packedFileThatIsDamagedTwiceLeavesTheOutcomeUnknown`, which failed before the fix. Two more there cover a braid and the caller's zstd.
