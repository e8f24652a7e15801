# The page said "Rule saved" and sent nothing

Names: r1-client-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

The allowed value `red, blue` was corrected to the two values `red` and `blue`. The page confirmed that, and the table kept the old rule.

## Cause

Rules were compared by their description, which joins the values with commas.

## Fix

The values themselves are compared too, also for a colleague's change. One with a comma is shown in quotes.

## Cost

None.

## Test

In `everyday.js`, "saves a list of allowed values that differs", which fails without the fix.
