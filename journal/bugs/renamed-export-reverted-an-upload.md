# A renamed export took back a colleague's upload

Names: page-2, renamed-export-reverted-an-upload, browser-3, r1-client-4
State: fixed

## Who found it

Models that used the page in Chromium, as a person would. Other models fixed it.

## How it showed

Two people exported one version, changed a row each, renamed their files and uploaded them. The second upload took back the first. On an unchanged table, a renamed export became a replace,
so its changes were no edits, and one lost a clash. Answering that a file was no export also overrode the table's `on_clash` and `overwrite_edits`.

## Cause

The page guessed what a file was: first by its name, and after a first fix also by what this browser had exported, by apostrophes and by a preview's samples. None of these knows an export that was made elsewhere.

## Fix

The same bytes can be an export or the next whole file, so the page asks about every file for a table that exists, and sends none before the answer. Only JSON Lines, which no export is, goes unasked.
The name suggests a version. The browser's memory only labels versions in the list, and the samples only add a warning. The answer changes no other option.

## Cost

One more click for each upload on the page. An export no longer needs a dry run to be recognised.

## Test

In `exports.js`: "saves a renamed export of an unchanged table as edits", "sends no file before its user has said what it is", "doesn't take a colleague's export for the one that this browser made" and
"leaves the table's settings for clashes in force", which all fail without the fix. Tests that drop a whole file now give that answer first.
