# A patch of a key's spelling was confirmed but not held

Names: core1-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

In an `ignore_case` table, a patch named the key's column with the spelling that the row had. It got 200, but an upload that was open changed the spelling. Saving a spelling again did not keep it from `on_clash=file` either.

## Cause

The committer took a key's cell out of a patch whenever it equalled the row's.

## Fix

A patch holds the key's cell like any other. Only with `match=exact`, where a key has one spelling, is it still left out.

## Cost

A program that sends the key's column in each patch now holds the spelling, and may see it clash.

## Test

`KeyKindsTest.patchHoldsASpellingThatTheRowHasAlready`, which failed before the fix.
