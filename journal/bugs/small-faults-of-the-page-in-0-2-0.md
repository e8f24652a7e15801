# Smaller faults of the page in 0.2.0

Names: page-11
State: fixed

## Who found it

A model that used the page of 0.2.0 in Chromium, as a person would. Another model fixed it.

## How it showed

Add row took `A-3 ` beside `A-3` without a word. An upload expired versions without warning. Messages named the API's options. A PNG got a line of binary. A dropped table couldn't be found. On a phone, the preview was out of view and History hid the names. A new token had no Copy button.

## Cause

None had been built.

## Fix

The page asks about spaces, warns of expiry, names its own buttons and fields, and knows a picture. `GET …/tables?dropped=true` lists dropped tables. The preview comes before the options, and History wraps.

## Cost

Listing dropped tables reads each one's base, since its pointer looks like that of a deleted tenant's table.

## Test

`refusals.js`, `finding.js` and `access.js`, and `AccessTest.droppedTablesAreListedButNotThoseOfAnEarlierTenant`. The preview's place was checked on a screenshot.
