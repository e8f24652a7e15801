# A replace got `version_expired` once its base had left the history

Names: removals-after-the-base-expired
State: fixed

## Who found it

The model that built `max_removed_percent` left it as a known issue. Another model fixed it.

## How it showed

A replace lacked keys that later merges had named, and its base had left the history. It got 410 in place of the guard's verdict. One whose parts had been compared got `upload_closed` if columns had been added that long ago.

## Cause

Both needed the file at the base, and nothing kept that.

## Fix

A replace's record names its base's file, and the cleaner keeps what that names until the upload ends. No erasure waits for it, since a purge is refused while a replace is open.

## Cost

An open replace keeps its base's differences and notes. One that was opened before the upgrade keeps nothing.

## Test

`RemovedRowsTest.soDoesOneThatLacksManyKeysWhichTheMergesAdded` was an expected failure. `DifferencesTest.comparedPartsOutlastTheHistoryOfAColumnThatIsAddedMeanwhile` has the other.
