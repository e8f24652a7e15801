# A replace that was open across the upgrade got a false `version_expired`

Names: upgrade-1
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A replace was opened on 0.2.0. After the upgrade one merge was committed, and the replace's next part got 410.

## Cause

Its record had no `Origin`, and that was taken for a base that had left the history.

## Fix

A builder works the origin out from the history, for a part and for a commit that it resumes.

## Cost

None.

## Test

`OldOutcomesTest.replaceThatWasOpenedWithoutAnOriginTakesInALaterMerge`.
