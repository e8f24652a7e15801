# The page said nothing of a write that a revoked token cut short

Names: links-8
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed it in a browser and fixed it.

## How it showed

An edit was saved, its reply was lost, and its token was revoked. The page went to the sign-in form and spoke only of the token, so the edit looked refused.

## Cause

A 401 ends the session and reloads the page, which took the note on the unknown outcome with it.

## Fix

If work is under way when a session is ended, the form says that it was cut short and that its outcome isn't known.

## Cost

It also says so for an export, and for a write whose only attempt was refused.

## Test

The browser test "says that an edit's outcome isn't known if its token is revoked before the reply", which failed before the fix.
