# A bad sector in a builder's mapped files gave 500 for ever

Names: ops2-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

After a sector of the kept previous file went bad, an upload and all its retries got 500.

## Cause

Java reports a mapped page that can't be read as an `InternalError`, and the builder looked only for a `CorruptFileException`. Also, a file is fetched again only once nobody holds it, and on a node that serves too, the copy did.

## Fix

`Scheduler.await` turns that error into a `CorruptFileException`, for all work on other threads. A builder that meets damage has the node's copies with those files reload. A scan for an export or a merge reports damage in the same way, where it blamed the store.

## Cost

The try that meets the sector gets 503. On a node that serves too, the table's copy is loaded again.

## Test

`TaskSchedulerTest` and `DamagedCopyTest`. The scan has no test of its own.
