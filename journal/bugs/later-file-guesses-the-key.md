# A sound folder was refused as a new table if a later file arrived first

Names: conn1-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

The first file had `id,email`, and a small second one `email,id` with an empty email. `almanac upload` refused the second for an empty key.

## Cause

Until part 1 is saved, a part of a new table takes its own first column for the key. The commit mends a wrong guess, but a fault under the guess was final.

## Fix

Such a refusal now has `needs_part: 1`. The command line waits for the first file, and sends the refused one again. A program that sends parts itself does the same, under a new idempotency key, or names the key.
Keeping a part's rows without checking their keys would have spared it that, but needs changes to all three parsers and to the stored parts. That was not tried.

## Cost

A file that really is faulty may be sent twice, and is then refused only once the first file is saved.

## Test

`UploadTest.aNewTablesKeyIsTheFirstFilesFirstColumnWhicheverFileArrivesFirst` and `UploadsTest.partThatIsRefusedUnderAGuessedKeySaysThatItNeedsPartOne`, which failed before the fix.
