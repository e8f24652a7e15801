# fastparquet's categorical columns with nulls were refused as damaged

Names: files-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A sound file got "the file is damaged in column 'c'".

## Cause

The check of a page's runs counted nulls among its values, went past the last run into the writer's zeros, and took those for a run of no values.

## Fix

A page of dictionary numbers is cut off before such a run. If it really lacks values, the decoder now meets its end, and the file is refused as before.

## Cost

None.

## Test

`ParquetTest.zerosAfterAPageWithNullsAreNotTakenForDamage`, which failed before the fix.
