# The key of a refused file was taken by any other request

Names: core4-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A file got 400 `duplicate_key`. Another file, a put or a drop under its idempotency key then committed, where the contract says 422, and the first request got 422 in place of its refusal.

## Cause

A refusal that blamed the file was only noted beside the key's base, so that a mended file could follow (refusal-then-commit.md, refusals-of-parts-and-mended-files.md). All other writes took that for a free key.

## Fix

The refusal is the key's outcome, as a part's is. The file's digest, or the length and CRC of what was read, tells a retry from another file. Judging a file anew is gone, with its field in `Opened`, which no release wrote.

A body that breaks on its way still binds only its base. But damage can stop the parser before the body's end, where a digest or zstd would have shown it, and so would have bound the key.
So the builder reads on within the 2 s that it already waited for a digest. If the body breaks, that is the reply.

The web page sends files as parts under new keys. The command line and the Java client make a key for each run or call, unless their user gives one. The checker never reused such a key.
The simulation's model now holds these refusals to one outcome too.

## Cost

A mended file takes a new key, which is an upgrade step. So does the whole of a gzip file that was first sent truncated, in a complete request. A long file that can't be parsed is refused up to 2 s later.
Damage that stopped the parser more than 2 s before the body's end, or anywhere in a part, still counted as the file's fault. That was [fixed later](damage-long-before-the-end.md).

## Tests

`RefusedFilesTest.noOtherRequestTakesTheKeyOfARefusedFile` and `bodyThatBrokeOffBindsOnlyItsBase`, which failed before the fix. They replace two tests that demanded the old rule.
