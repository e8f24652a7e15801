# A node started without zstd, and answered large uploads with 500

Names: syncs-5
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With the temporary folder and its own both mounted `noexec`, a node of a one-host cluster only warned, and was ready.

## Cause

The check asked whether the cluster compresses. Row files use zstd whatever that setting.

## Fix

No node starts without the library.

## Cost

A node on such a machine no longer starts, though it could have served small tables.

## Test

`NeedsTest.zstdIsLoadedFromTheNodesFolderIfTheTemporaryOneWontDo`. The parameter that caused the bug is gone, so the test could not be run against it; the script went from WRONG to RIGHT.
