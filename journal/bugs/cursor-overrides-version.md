# A cursor overrode the version that a listing asked for

Names: cursor-overrides-version
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed and fixed it.

## How it showed

`GET T/rows?version=1` with the cursor of a listing of version 2 gave rows of version 2, under that label.

## Cause

With a cursor, `version` was ignored.

## Fix

Such a request gets 400, as for a cursor of any other listing.

## Cost

None.

## Test

`SearchesTest.cursorOfAnotherVersionIsRefused`, which fails without the fix.
