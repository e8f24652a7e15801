# The client took a refusal for a base that was fixed

Names: KnownFile:112
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

It was read from the code: `beginReplace` returned as usual after `invalid_request`, though no base had been fixed.

## Cause

Releases before `same_as` gave that refusal, and the client still allowed for them.

## Fix

The refusal is thrown.

## Cost

None.

## Test

`RetriesTest.baseThatWasNotFixedIsNotCalledBegun`.
