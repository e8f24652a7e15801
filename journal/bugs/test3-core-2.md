# An export that was merged while the table held no edits cost one that an undo brought back

Names: test3-core-2
State: fixed

## Who found it

An independent tester, which is a model. It is a gap in [the fix of audit-6](audit-6.md).

## How it showed

A wrong file overwrote the edits. An export was merged as first aid, and the wrong file was undone. The next nightly file then settled an edit that it should have clashed with.

## Cause

The look for the table's own exports was skipped while the table held no edits. The merge was logged under its sender, and the undo replayed it as that sender's agreement.

## Fix

Every merge is looked up among the exports. A replace still isn't while nothing is held, since no undo replays it.

## Cost

A merge that a builder builds waits for one more barrier.

## Test

`OldFilesTest.exportThatIsMergedWhileNoEditIsHeldIsNoAgreementWithThoseThatAnUndoBringsBack` failed before the fix.
