# A repeat of a file from before the upgrade named no `first`

Names: upgrade-2
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A file of 0.2.0 was sent again after the upgrade. Neither the reply nor the refusal of its undo named the first sending, which could still be undone.

## Cause

A base of 0.2.0 doesn't name its upload.

## Fix

A repeat then looks the upload up in the history. Once that has passed, the upload can't be undone either.

## Cost

A few reads for each such repeat.

## Test

`FrozenFormatsTest.repeatOfAFileFromBeforeTenuresNamesItsFirstSending`.
