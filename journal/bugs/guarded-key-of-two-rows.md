# An unchanged export deleted a row whose guarded key was another row's key

Names: try6-4
State: fixed

## Who found it

An independent tester, which is a model. A model reproduced and fixed it.

## How it showed

A table had `@bob` and `'@bob`. Its export for a spreadsheet has `'@bob` twice, and saving that as edits deleted `@bob`.

## Cause

A missing key was paired only with a key that the version lacked, and otherwise taken for deleted.

## Fix

If the file lacks a key but has a guarded spelling of it that is not its alone, the upload is refused with `duplicate_key`. Leaving the row alone was dropped, since it would silently ignore a deletion that was meant.

## Cost

Such a table must come back from an exact export, and `@bob` can't be deleted by a file of edits that keeps `'@bob`. A request for the row deletes it.

## Test

`GuardedExportsTest.keyThatMayStandForTwoRowsIsRefused`, which failed before.
