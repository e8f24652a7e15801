# A fold that committed while a purge ran ended a listing

Names: try14-1
State: fixed

## Who found it

An independent tester, which is a model, in a fix of the same day. A model fixed it.

## How it showed

A listing began between the fold's commit and the purge's. Its next page got 410, though no user had changed the table.

## Cause

The purge saves [the orders of listings](listing-across-a-reordering-purge.md) as they were at its start. A fold keeps the base's version, so the purge didn't notice it.

## Fix

The purge names the fold that it started from, and starts over if there has been another.

## Cost

A purge that a fold overtakes does its work twice.

## Test

`ListingsAcrossPurgesTest.listingGoesOnThoughAFoldCommitsWhileThePurgeRuns`, which fails without the fix.
