# The page listed a row's changes twice and out of order

Names: r1-client-8
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

In a table of 300 versions, a row that changed in 1, 10, 100 and 290 was listed as 290, 100, 290, 100, 10, 1.

## Cause

The page reads windows of versions backward, and took `limit` for a number of versions. With `key=` it counts changes.

## Fix

Changes beyond a window's end are dropped.

## Cost

None.

## Test

In `finding.js`, "lists each of a row's changes once", which fails without the fix.
