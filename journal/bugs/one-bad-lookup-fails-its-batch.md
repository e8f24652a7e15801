# One malformed lookup failed its whole batch

Names: report-7
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

`POST /v1/lookup` got 400 if one lookup had a null tenant.

## Cause

A lookup's fields were read outside the code that gives it its own error.

## Fix

Each lookup is checked as it begins. The whole request is still refused if it is over a limit or isn't sound JSON, which includes a repeated field and half of a surrogate pair.

## Cost

None.

## Test

`LookupsTest.aMalformedLookupOfABatchFailsAlone`.
