# A zstd file that is damaged twice in a second run is called refused

Names: zstd-damaged-twice
State: open

## Who found it

The model that fixed [a damaged second run](damaged-second-run.md), of which this is the rest.

## How it showed

Against stand-in nodes, and not on a cluster: two attempts get `broken_body`, and the client says that nothing was written, though an earlier call under its key may have committed.

## Cause

A node stops where zstd can't be unzipped, before it checks the digest, so the client can't tell damage from a broken file.

## Fix

None. If the client called it unknown, a broken file would never get an answer. The node would have to read on to the digest, and say that it matched.

## Cost

None.

## Test

`RetriesTest.callersZstdThatIsDamagedTwiceIsNotCalledRefused`, which is expected to fail.
