# A proxy's 404 read as "nothing was written"

Names: clients-2
State: fixed

## Who found it

An independent tester, which is a model. A model worked on it.

## How it showed

A proxy answered one poll of a committing upload with 404. The command exited 5, and the upload replaced the table. By reading, a proxy's 4xx to a write's first attempt was a refusal too.

## Cause

A foreign 4xx was passed over only after an unsettled attempt at a write, and any refusal of a poll was taken for the upload's.

## Fix

A reply that is not Almanac's is never a refusal. A refused poll throws `UnavailableException`, for which the command exits 8. A refused token no longer deletes the bookmark.

## Cost

A proxy's true refusal, such as its 413, is now reported as an unknown outcome.

## Test

`RetriesTest.proxysPageIsNoRefusalOfAFirstAttemptOrOfARead` and `refusedPollIsNoRefusalOfTheUpload`. The first replaces an assertion that demanded the refusal.
