# With `ignore_case`, a committed key couldn't be looked up, and bytes that aren't text found another key's row

Names: reads-10, leads-7
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A key of 1,100 long s was committed, but its lookup missed and its deletion got 413. Over RESP, `müller` in Latin-1 found the row of a key with U+FFFD.

## Cause

A file's key was measured only after folding, and a request's before. Folding and splitting decoded bad bytes to U+FFFD.

## Fix

A file's key must fit both as it is spelled and as it is stored. A key that isn't UTF-8 has no stored form, and is a miss. Such a row that is stored already can be looked up and deleted by its folded spelling.

## Cost

One more pass over each key that is looked up in a table with a kind of key. Not measured.

## Test

`KeyKindsTest.keyThatIsTooLongAsSpelledIsRefusedThoughItFoldsToLess` and `KeyKindTest.bytesThatAreNotTextFindNoOtherKey`. Both failed before the fix.
