# A double click on Keep reported a conflict with itself

Names: page-6
State: fixed

## Who found it

A model that used the page of 0.2.0 in Chromium, as a person would. Another model fixed it.

## How it showed

It saved, and then said that someone had edited the row.

## Cause

The guard against double clicks dropped only a second click that landed on another control.

## Fix

No button takes the second click of a double click, apart from those that turn pages, nor any press until its action has ended.

## Cost

None.

## Test

In `held.js`, "keeps an edit once", for a double click and for Enter.
