# Find took only a key in a table of over 1,000 rows

Names: page-1
State: fixed

## Who found it

A model that used the page of 0.2.0 in Chromium, as a person would. Another model fixed it.

## How it showed

Looking for a value of another column gave "No row has the key", and an offer to add one.

## Cause

The page searched only tables that it held whole.

## Fix

It reads the table and searches every cell, 100,000 rows at first, and says how far it has looked. Each "Search further" doubles that.

## Cost

Every row that is searched is sent to the browser. A key's row still takes one lookup.

## Test

The first two of `finding.js`.
