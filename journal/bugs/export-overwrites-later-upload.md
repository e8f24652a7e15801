# An export that came back overwrote what another upload had changed since

Names: web-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Two people had the export of version 1. One changed every price and uploaded it. The other changed one price and saved the file as edits, which overwrote the first one's price without a word.
And a file with the export's name that was in Windows-1252, or had most rows changed, became a plain replace on the page, which removed a row that had been merged in.

## Cause

`HandEditing` took a third value for a conflict only if an edit had written it. The page and the command line forgot the version in the file's name unless a dry run showed that half of the rows were unchanged.

## Fix

A third value is a conflict whoever wrote it. As before, a changed row that a later file took out comes back whole. The page keeps the version as the base of the replace.
The command line asks on a terminal before such a file replaces a later upload. Elsewhere it warns and goes on, since a script whose feed is named like `prices.v2.csv` must keep working.

## Cost

A file that is saved as edits is now refused where it used to win against a later upload. On the page, a feed that is only named like an export needs one more click, "Upload without a base".

## Test

`HandEditsTest.cellThatALaterUploadChangedIsAConflict` and `ColleaguesTest.exportReplacesALaterUploadOnlyIfItsUserSaysSo`, which failed before the fix. The simulation's ledger now demands the conflict. The browser tests are in `exports.js`.
