# The retry of a save of settings overwrote a later, confirmed one

Names: try20-3
State: fixed

## Who found it

An independent tester, which is a model, using the page. Models fixed it. The tester's scripts were lost, so the tests below stand in for a rerun of its case.

## How it showed

A Save got no answer. The user left the form, came back and saved another value, which was confirmed. The first one's retry then replaced it.

## Cause

Saves took turns only within one form, but outlast it. They were also compared with the stored settings only before the first attempt, so a retry could overwrite a colleague's change too.

## Fix

The queue and the saves under way belong to the table's path, and each new form takes them over. Every retry reads the settings again, and asks if someone has changed one that it would send.

## Cost

A save waits for earlier ones of that table in the same browser tab, and each retry takes one more read. The comparison is the page's, so it can't see a colleague's change that comes between that read and the request's arrival. That was [another bug](setting-overwritten-unasked.md).

## Test

In `slips.js`, "lets no retry of a setting overwrite" and "asks before a retry overwrites a colleague's setting".
