# After Cancel, the page went on retrying an upload's commit

Names: r3-client-3
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

The link dropped as the commit was sent, and the user cancelled. Once it was back, the table was replaced.

## Cause

The commit's retries ignored Cancel, and the abort waited for their end.

## Fix

Cancel ends them. The page aborts the upload, and reports what its state then says.

## Cost

None.

## Test

In `refusals.js`, the two tests "sends no commit after Cancel". Both failed with the fix taken out.
