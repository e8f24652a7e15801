# Behind nginx, any file got the refusal that its key had

Names: try19-b
State: fixed

## Who found it

A tester, which is a model, by reading the code. Another model showed it on a cluster and fixed it.

## How it showed

A file was sent through nginx with `Expect: 100-continue` and an old base, and got `conflict`. Another file under its idempotency key got that too, where a node itself answers 422.

## Cause

nginx [has the base recorded first](go-ahead-through-nginx.md), by offering no file, as the Java client does. That request was refused, and its refusal became the key's outcome without any file's digest.

## Fix

The offer of no file is no longer judged: it records the base and gets 412. The file that follows gets the refusal, which is saved with its digest.

## Cost

`beginReplace` and `beginMerge` no longer throw such a refusal. So a pipe that goes in one request is read whole before it is told that its table is missing.

## Test

`ProxyTest.refusalAfterTheGoAheadIsOfOneFile`, which failed before the fix.
