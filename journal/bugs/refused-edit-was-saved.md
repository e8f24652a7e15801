# An edit that got 429 was saved

Names: refused-edit-was-saved
State: fixed

## Who found it

[An independent tester](../testing-of-0.4.0-edits.md), which is a model. Another model repeated it in the simulation, and fixed it.

## How it showed

In a surge with small heaps and a frozen store node, 24 of 33,174 edits that got 429 were in the table afterwards. The contract left the outcome of a 429 open, but the admission was built on the rule that a refused write has written nothing.

## Cause

A node went on after an attempt whose outcome was open, and told the client what the next step failed with. Reading every source of a 429 gave five such places.

| Where | The open attempt | What was then told |
|---|---|---|
| `Writes`, for every route and for `POST /v1/edits` | A committer that fell silent or gave 503 | The next one's 429 or other 4xx, or that the request was too late to begin |
| `TableWriter` | A swap without an answer | A 429 for the memory of the batch's next try |
| `UploadWorkflow.fail` | A commit without an answer | A 429 for closing the upload |
| `PartUploads`, for `same_as` and aborts | None: the upload had ended | A 429 for saving that under the request's key |
| `Relay` | None: the builder had answered | A 429 for the room of a reply of over 8 KB |

## Fix

All five pass such a failure through `OpenAttempt`, which makes it a 503. So a 429 now promises that this attempt wrote nothing. Another attempt under the same key may still have, so a client keeps the key as before.

The Java client needed no change. It reports a write that ended on a 429 as an unknown outcome, and `Outcome.ofFailure` already knows which refusals of a retry don't speak for the key.

## Cost

One flag for each write at its committer. A write that first went to a committer which was starting, and so began nothing, gets 503 where it might have had 429.

## Test

`OpenAttemptsTest`, six of whose seven cases fail without the fix. The third and the fifth place have no test of their own.
The checker now takes a write to begin with its first attempt that didn't get 429. Its `surge` freezes a committer, and looks up every edit that was refused. `bench overload --edits --committers 2 --freeze commit-2` does the same.
Neither caught the bug when it was put back, in five surges of the checker with 5.7 million refusals and two runs of the benchmark. Their refusals probably all came from the admission, while the bug needs a committer without memory at the moment that a write is passed on.
