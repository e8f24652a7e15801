# The Java example hid a failed write

Names: java-example-hides-a-failed-write
State: fixed

## Who found it

An independent tester, which is a model, gave the lead. Another model showed it on real processes.

## How it showed

With its output on a full disk, it lost every event and exited with 0.

## Cause

`System.out` swallows errors.

## Fix

It writes to the file descriptor.

## Cost

None.

## Test

`bin/test-clients` runs it into `/dev/full`. That fails without the fix.
