# An undo brought back an edit that the merges would have ended anyway

Names: r1-vcol-1, r1-vcol-4
State: fixed

## Who found it

A tester of the first fix of [undo-leaves-a-settled-edit](undo-leaves-a-settled-edit.md). Tester and fixer are models. No release had it.

## How it showed

A wrong file agreed with an edit, and merges followed with `on_clash=file`, or agreed and moved on. After the undo the table had the edit in place of their value. After an upgrade that happened even if the file had never agreed.

## Cause

That fix revived any edit that the first merge had settled, whatever that merge's terms and the later merges were. An old trace read as one of a first merge. The reference model had been given the same rule, so it saw nothing.

## Fix

That rule was taken back. An undo now [replays the merges](undo-leaves-a-settled-edit.md), and brings back no edit that an old trace shows as settled.

## Cost

None of its own.

## Test

`FeedsTest.undoBringsNoEditBackThatTheMergesWouldHaveEndedAnyway` needs no model: it plays each history with and without the wrong file.
