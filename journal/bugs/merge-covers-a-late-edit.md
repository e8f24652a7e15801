# A merge erases an edit that is saved while it commits

Names: r3-core-5
State: fixed

## Who found it

An independent tester of the core, which is a model, with its record of many writers on one key.

## How it showed

With no fault, a saved put or delete was gone a few versions later, and no upload counted it. Its key had been cleared before a replace that two merges overlapped.

## Cause

When the other merge committed first, the slower one met the key again, and wrote the cleared entry into its own run. Its next round wrote a new edit only if it could tell that an earlier round had met the key, and cleared entries didn't count. So the old clear lay above the edit.

The gap was old. The fix of [undo-leaves-a-settled-edit](undo-leaves-a-settled-edit.md) made it easy to reach, since merges now leave traces of cleared keys too.

## Fix

Every round after the first writes each entry that it meets, in merges and replaces alike.

## Cost

An edit during an upload is written once more, even if the file doesn't change it.

## Test

`FeedsTest.mergeKeepsALateEditOfAClearedKeyThatAnotherMergeNamed`, seen to fail without the fix.
