# The page's Save overwrites a colleague's setting without asking

Names: setting-overwritten-unasked
State: open

## Who found it

A model, which compared docs/web.md with the code. Another showed it in Chromium against a real node.

## How it showed

The page's `PATCH` of `settle_hours` was held back while a colleague saved another value. The page said "Settings saved", and the colleague's value was gone.

## Cause

The page reads the settings and compares them itself. `PATCH T` takes no condition, so nothing sees a change between that read and the commit.

## Fix

None. Only the committer can compare and set at once, so the condition has to go into `Operation.Configure`. That is a message between nodes, and the change was not tried. The gap is narrower, since the page now reads again after each answer to its question, which used to leave it open for as long as the question stood.

## Cost

One more read after each answer.

## Test

In `slips.js`, "asks about a setting that a colleague saves while the request is on its way", which is expected to fail. "Asks again if a setting changes while its question is open" shows the part that is fixed.
