# Writes that went back to a committer's queue changed places

Names: returned-writes-changed-places
State: fixed

## Who found it

A model, when `SmallPartsTest` failed after a change that only shifted its timing.

## How it showed

Two parts were sent under one key, 200 ms apart, while the store was slow. The later one was saved, and the earlier one refused. Both were unanswered by then, so no promise was broken.

## Cause

A batch that follows one in flight goes back to the front of the queue if that fails. Of two such batches the later fails last, and so came first.

## Fix

A batch that goes back stays behind older writes.

## Cost

None.

## Test

`SmallPartsTest.partsThatWaitTogetherShareACommitAndKeepTheirKeys`, unchanged.
