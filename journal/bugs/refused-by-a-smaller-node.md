# A node with a smaller heap refused a batch that another saved

Names: conn3-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A batch of 10,000 rows took longer than the client's patience at a committer of 2 GB. Its second attempt got 413 from a serving node of 315 MB, so the client threw `RefusedException`, and the first attempt committed. Over plain HTTP one key got 200 and then 413.

## Cause

That a request never fits is the verdict of one node, and was given without a look at the key. A builder's verdict on a Parquet row group or on an export sent back as edits, and a committer's on a batch, were of the same kind.

## Fix

The first and third points were [since replaced](too-small-reads-as-unknown.md).

- A node that can't hold a keyed write's JSON, and a builder that can't hold a keyed upload in one request, answer 507 `node_too_small`, which leaves the outcome open. So does a builder that can't read the retry of a saved file, which got 422.
- A committer has the whole request, so it saves its 413 as the key's outcome, unless the key has one.
- The Java client asks the other nodes. It refuses only if it made the key itself and every attempt was answered so. The page already takes a 507 for an open outcome, and doesn't retry it.

Looking the key up and then refusing was not enough: the first attempt may be at a frozen node, and land later. Uploads in parts are unchanged, since their commit has one saved end.

## Cost

A keyed write that fits no node gets 507 where it got 413, and a program that retries every 5xx must learn to stop. With a key of the caller's, the Java client reports an unknown outcome for it.

## Tests

`SmallNodesTest` of the engine and of the API, and one in `RetriesTest`, which failed before the fix. Unequal builders and committers were not tried on a running cluster.
