# One export that was sent as a file cost an earlier edit

Names: audit-6
State: open for an export that the table doesn't recognise, if the nightly job's own token sends it

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A patch corrected a price. Somebody uploaded an export as a file, and the next nightly file had a new price. The edit settled, where it should have clashed.

## Cause

An export agrees with every held edit, and after any agreement a third value settled at once.

## Fix

Only a sender who has agreed can do that. [The design](../agreement-senders.md) has the readings and what is left.

An export under the nightly job's own token still cost the edit. A later model had the table [recognise its exports by their digests](../known-files.md), from level 7.

## What stays open

An export that was changed, has under 12 rows, isn't among the table's last 16, or is sent in parts of the sender's own making. A changed one can have the very bytes of a source's file that must settle the edit, so no fix is possible for it.

## Cost

Notes have version 3, bases version 6 and traces version 5. A job whose unnamed token is replaced gets clashes for the edits that only its old token agreed with.

An export is hashed, and takes a barrier and a swap before its end. An exported table has one more record in the map. An upload to a table with edits, or a replace that meets merges, passes one more barrier. None of this was timed.

## Test

The last seven histories of `rule-cases.json`, and `OldFilesTest`. Its `exportThatWasChangedIsNoAgreement` is expected to fail.

Testers later found exports that went unrecognised: [large ones](try-stores-2.md), and [those from before a purge](try-stores-4.md).
