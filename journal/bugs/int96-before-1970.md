# INT96 times from before 1970 got the wrong day

Names: feed4-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

1965-03-02 10:30:00 was stored as `1965-03-03 -13:30:00`.

## Cause

Some writers round the day toward 1970 and store negative nanoseconds, which were printed as they were.

## Fix

The nanoseconds are carried into the day. `LastFiles.READING_REVISION` rose.

## Cost

Each table's last file is sent once more. Such cells change at the next upload.

## Test

`ValueTextsTest.oldTimestampWithNegativeNanosecondsIsOfTheDayBefore`, which failed before.
