# An advised retry that got no answer said that nothing was written

Names: conn6-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

An upload was saved, lost its reply and exited 8. The advised run with `--idempotency-key` exited 7 while the cluster was still out of reach.

## Cause

A step before the write failed: the dry run that recognises an export, or the read of `last-file`. Each spoke only of its own run. So did every command that found the local cluster stopped.

## Fix

In one place, the command line turns exit code 7 into 8 whenever the user gave the key. The Java client's `replace` and `replaceIfSame` throw `OutcomeUnknownException` when the read of `last-file` gets no answer.

## Cost

A first run that reaches no cluster exits 8 if it has a key of the user's, or a file of 4 MiB or more that goes in one request with `--base`. A smaller file did so already.

## Test

Two in `WithoutClusterTest`, and `KnownFileTest`. All failed before the fix.
