# On Java 17, closing the client didn't end a running export

Names: close-leaves-an-export-running
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

An export's stream went on after `close()`.

## Cause

The client cancelled only requests without a reply. It left the rest to `HttpClient.shutdownNow`, which came with Java 21.

## Fix

The closing also closes each streamed body that is open.

## Cost

None.

## Test

`RetriesTest.closingTheClientEndsAReplyThatIsStillStreamed`. It failed with the fix taken out.
