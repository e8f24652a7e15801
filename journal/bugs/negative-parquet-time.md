# A negative Parquet time was stored as `00:00:-1.-5`

Names: the fixable part of files-9
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

fastparquet writes a negative duration as a time.

## Cause

Each field of the clock kept its own sign.

## Fix

One sign, then the size: `-00:00:01.5`.

## Cost

Such a cell changes at the next upload.

## Test

`ValueTextsTest.negativeTimeHasOneSign`. It was not run before the fix.
