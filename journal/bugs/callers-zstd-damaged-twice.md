# A zstd file that was damaged twice in a second run was called refused

Names: zstd-damaged-twice
State: fixed

## Who found it

The model that fixed [a damaged second run](damaged-second-run.md), of which this is the rest.

## How it showed

Against stand-in nodes, and not on a cluster: two attempts got `broken_body`, and the client said that nothing was written, though an earlier call under its key might have committed.

## Cause

A node stopped where zstd couldn't be unzipped, before it checked the digest, so the client couldn't tell damage from a broken file.

## Fix

A node reads on to the body's end. If its `Content-Digest` matches, the file is to blame and is refused. Otherwise the reply is `digest_mismatch`. So the client never takes `broken_body` for a refusal.

## Cost

A broken zstd file is refused only once all of it has come. A broken zstd stream has no digest, so its outcome is reported as unknown, with the cause.

## Test

`RetriesTest.callersZstdThatIsDamagedTwiceIsNotCalledRefused`, which was expected to fail until now, and `GuardHeadersTest.digestTellsZstdThatWasDamagedOnItsWayFromABrokenFile`.
