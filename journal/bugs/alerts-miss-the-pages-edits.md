# The example alerts missed the page's edits

Names: user-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Edits at `T/row?key=` counted in neither `AlmanacCommitsSlow` nor `AlmanacEditsFailing`.

## Cause

The alerts' pattern named only `T/rows/{key}`, and no test held it to the routes.

## Fix

It names both.

## Cost

None.

## Test

`AlertsTest` compares each pattern with the server's list of routes.
