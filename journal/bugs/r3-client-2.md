# The page took a large file's base only after it had sent 6 MiB

Names: r3-client-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A merge that was saved while the page showed "Uploading" was erased.

## Cause

The dry run that tries the start of a file of over 32 MiB came before the upload's opening.

## Fix

The upload is opened first.

## Cost

A file that is refused by its start leaves one more aborted upload.

## Test

In `everyday.js`, "fixes a large file's base before it sends its start". It failed with the fix taken out.
