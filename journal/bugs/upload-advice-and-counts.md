# The page's uploads gave advice that couldn't be followed, and counts that didn't add up

Names: browser-6, browser-7, browser-8
State: fixed

## Who found it

A model that used the page in Chromium, as a person would. Another model fixed it.

## How it showed

An export whose version had expired got only "Try again". A report counted 5 kept and 2 clashed, but labelled three rows kept, and didn't mark the kept cell. A new table's preview had its columns in another order.
A repeated key for an existing table got advice to set "Key columns", which that form lacks.

## Cause

The page passed on the API's words. The API counts an edit that wins its clash as kept too. A preview took its order from the table, which a new one lacks.

## Fix

An expired export gets its own message and a button that exports again. An upload's report counts a clash once, and marks the cells that edits hold. The preview takes the file's columns, and the advice on keys is only for a new table.

## Cost

One lookup of edits for each page of a report.

## Test

In `exports.js`, "advises a new export". In `refusals.js`, "counts each edited row once", "previews a new table in the file's order" and "advises no other key". All fail without the fix.
