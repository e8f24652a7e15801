# A preview showed no clashing row, and the report showed each twice

Names: page-8
State: fixed

## Who found it

A model that used the page of 0.2.0 in Chromium, as a person would. Another model fixed it.

## How it showed

Neither had the file's value.

## Cause

An upload lists a row once for each count that it is in, as it was and as it became. If the edit wins, the file's value is in neither.

## Fix

The preview makes a second dry run, in which the file wins. The report reads the table's held clashes. Adding the file's row to an upload's list would spare that run, but changes a stored format.

## Cost

A clashing file of up to 10 MB is sent once more. For a larger one, the values show after "Take the file's values instead".

## Test

In `refusals.js`, "shows both values of a clash".
