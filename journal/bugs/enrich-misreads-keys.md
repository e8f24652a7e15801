# `almanac enrich` took a list for the empty key, and missed `404.0`

Names: reports4-2, reports4-3
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

`"port":[443]` got the row of the key `tcp,`, and `404.0` got no row.

## Cause

A list or an object was read as an empty cell, and a number only as it is written.

## Fix

A list or an object gets `invalid_request`, also on the way to a field, and in the lookups that depend on it. A whole float is looked up both ways in one round, and its own spelling wins. One that is too large to be exact gets the error in place of a miss.

## Cost

Each lookup is two of the plan's, of which the second seldom has a key.

## Test

`EnrichmentTest.keyFindsItsOwnRowOrGetsAnError`, which failed before.
