# Damage on the way might make a part too large, and bind its key

Names: try19-a
State: not real

## Who found it

A tester, which is a model, by reading the code: `too_large` binds a key without waiting for the body's digest. Another model tried it.

## How it showed

It didn't. On a cluster, 1,200 parts with a digest had one bit changed, 300 each of CSV, gzip, zstd and Parquet, and 20 long ones got a stray quote.
Each got `digest_mismatch`, or `invalid_csv` if it was zstd. The sound part was then saved under the same key.

## Cause

Before a part's end, `too_large` takes over 100 GiB of text or two billion rows. A row that is too long is `invalid_csv`, which waits for the digest.
The sizes that Parquet states are looked at only once the whole body has passed its check.

## Fix

None. A compressed part that damage swells past those limits would bind its key, as docs/api.md says. That was not tried. Waiting for its digest would mean reading a body without any limit.

## Test

`GuardHeadersTest.partThatIsDamagedLongBeforeItsEndLeavesItsKeyFree` has the damage that does occur.
