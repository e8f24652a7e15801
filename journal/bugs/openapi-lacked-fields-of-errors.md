# `openapi.json` lacked fields of errors

Names: conn6-5
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Errors had fields such as `key`, `rows` and `previous_rows` that `Problem` did not list.

## Cause

Nothing compared the description with the code.

## Fix

`Problem` lists the 17 that it lacked.

## Cost

None.

## Test

`OpenApiTest.problemHasTheFieldsThatErrorsAreGiven`, which failed before the fix. It does not see the five fields that the code sets through a constant.
