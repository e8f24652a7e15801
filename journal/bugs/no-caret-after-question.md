# After a click in a question, typed text was dropped and Enter saved half a value

Names: conn3-3
State: fixed

## Who found it

An independent tester, which is a model. A model reproduced and fixed it.

## How it showed

A question opened over a cell in which `12` was typed. After a click on its answer, `.50` and Enter saved `12`. A new row's key was cut in the same way.

## Cause

The click moves the document's selection into the dialog. Chromium gives the focus back on closing, but no caret.

## Fix

Every dialog notes the caret when it opens, and puts it back as the focus returns. Reading it only then failed: it is 0 by that time.

## Cost

A field for a number doesn't tell where its caret is, so its whole value is selected.

## Test

In `typing.js`, the three "goes on with", and in `slips.js`, "takes a new number in the settings". They press real keys, and failed before.
