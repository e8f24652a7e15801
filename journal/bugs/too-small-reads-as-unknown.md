# The command line can't settle a file that its builder is too small for

Names: try12-2
State: fixed

## Who found it

An independent tester, which is a model, while it tried to break the fix of [conn3-1](refused-by-a-smaller-node.md). A model fixed it.

## How it showed

A Parquet row group needed 216 MiB at a builder that had 128. `almanac upload` exited with 8, "The write may be saved or not", and so did the run with the key that it advised. Nothing was saved. Before that fix it exited with 5.

## Cause

That fix left the outcome of every such keyed write open, though the promises say 413. The client made a refusal of it only under a key that the call had made itself, and the command line passes its key in.

## Fix

The node saves its 413 as the key's outcome, as a committer already did. An attempt that is late, or at a larger node, then gets the same, so the 413 is true for every client.

- A builder's refusal binds the upload's key (`Upload.bindsKey`).
- A node that can't read a write's JSON has no digest of the request, so its refusal stood for any request under the key (`KeyedWrites.refuseUnread`). It [now has one](any-request-took-a-413.md).
- 507 `node_too_small` is left for a key that has an outcome already, which the node can't compare with the request. The client no longer tracks whose key it is.

Telling the client that a key is new would have mended the command line alone. Programs on plain HTTP would still retry a 507 without end.
The docs said to retry at a larger node, which can't help a file. They now say what does.

## Cost

The smaller write, or the same one after the heaps have grown, needs a new key. Where heaps differ, a batch that the client sends again to a small node may be refused though a large one was at work on it.

## Tests

`SmallNodesTest` of the engine and of the API each have a test that failed before the fix. They replace those that expected 507 for a new key, and a stand-in builder that gave that answer.
`SmallBuilderTest` runs the command line against a real builder of 256 MB. With the builder's 413 turned back into 507, it failed with exit 8.
The scripts of try12-2 and conn3-1 pass.
