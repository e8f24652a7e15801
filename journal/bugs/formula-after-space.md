# A formula after a space was not guarded

Names: files-known-35
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

`see =1+1 there` left a `spreadsheet=true` export unchanged. A reader that cuts at spaces got the cell `=1+1`.

## Cause

The space was not among the places where a cell may begin.

## Fix

A sign after a space gets its apostrophe, unless a space follows it too, so that `a = b - c` stays readable. No spreadsheet was run.

## Cost

Such exports have more apostrophes, as in `10:00 '+0100`.

## Test

`InertCellsTest`: one case, and the seeded test of all separators.
