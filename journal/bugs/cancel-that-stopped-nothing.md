# The page offered a Cancel that stopped nothing

Names: cancel-that-stopped-nothing
State: fixed

## Who found it

An independent tester, which is a model, by reading.

## How it showed

While the page changed an export's rows back, it showed Cancel. The edits were saved all the same.

## Cause

That step used the progress display of uploads, but never looked at its signal.

## Fix

The step has no Cancel, like the page's other edits.

## Cost

None.

## Test

In `exports.js`, "offers no Cancel while it changes rows back, which nothing can stop". It fails without the fix.
