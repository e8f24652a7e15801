# The command line can't settle a file that its builder is too small for

Names: try12-2
State: open

## Who found it

An independent tester, which is a model, while it tried to break the fix of [conn3-1](refused-by-a-smaller-node.md).

## How it showed

A Parquet row group needed 216 MiB at a builder that had 128. `almanac upload` exited with 8, "The write may be saved or not", and so did the run with the key that it advised. Nothing was saved. Before that fix it exited with 5.

## Cause

The client turns `node_too_small` into a refusal only under a key that the call made itself. The command line makes its own key and passes it in, so it counts as the user's.
By reading, the same holds for a Java `replace` that fixes its base first.

## Fix

None was tried, for lack of time. The client needs a way to be told that a key is new. The answer errs on the safe side, so the fix of conn3-1 stays.

## Cost

None.

## Test

`SmallBuilderTest.fileWhoseOnlyAttemptWasTooLargeIsRefused`, which is expected to fail. It uses a stand-in for the builder.
