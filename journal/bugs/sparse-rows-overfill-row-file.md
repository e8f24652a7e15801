# Wide JSON Lines that leave out nulls got 500 for ever

Names: files-2, uploads-3, guards-7
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A valid file of a few megabytes with hundreds of columns got 500 `internal` at each try. The log said that a row file can't hold so many bytes.

## Cause

Chunks are cut by their text, but each missing field becomes a byte of the record. The writer put a whole chunk into one row file.

## Fix

`RowFileWriter.add`, through which all rows pass, takes apart any frames that could overfill a file. That also covers charsets that triple, and parts whose columns are reordered.

## Cost

Such a chunk is unpacked once more, to count each frame's rows. Other chunks are untouched.

## Test

`SwellingFilesTest.jsonLinesThatLeaveOutMostFieldsAreTaken`, which got 500 before the fix.
