# The page overwrote an upload that came while its own opening was retried

Names: r3-client-6
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

The link dropped just after Replace was pressed. A colleague replaced the table during the outage, and the page later replaced that without a question.

## Cause

The page checked its preview once, before the opening, and never looked at the base that it got.

## Fix

If the base is later than what its user agreed to, the page checks again. If the preview is stale, it aborts that upload and asks.

## Cost

None.

## Test

In `refusals.js`, "asks about an upload that came between". It failed with the fix taken out.
