# JSON Lines might accept overlong UTF-8

Names: a lead of conn4
State: not real

## Who found it

An independent tester, which is a model, by reading. A model tried it.

## How it showed

It didn't. A cluster refuses overlong forms, encoded surrogates and numbers past U+10FFFF with `invalid_file`, in values, names and nested values.

## Cause

Strings are decoded by Jackson, and the release in use checks for all of these.

## Fix

None.

## Cost

None.

## Test

`JsonLinesTest.bytesThatAreNotUtf8AreRefusedInAValueAndInAName` keeps it so.
