# A released file could show the bytes of its successor

Names: released-file-mapped-by-name
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed and fixed it.

## How it showed

In a unit test, a held file was released, its name was made anew, and it was let go. Its old mapping then had the new bytes. No cluster has shown it.

## Cause

Letting go maps the file again by its name, and a mapping stays for 2 s after its release.

## Fix

A file that has been released is never mapped again. That is checked after it has been opened, so that no pause can come between.

## Cost

Its memory comes free up to 2 s later.

## Test

`CopyFolderTest.releasedFileNeverShowsTheBytesOfTheNextWithItsName`, which fails without the fix.
