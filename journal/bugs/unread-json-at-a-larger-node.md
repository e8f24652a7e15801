# The same request got 413 and then 422

Names: try19-4
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A write to a table, other than an edit, had so much JSON that a small node refused it with 413. At a larger node, the same request under the same idempotency key got 422.

## Cause

[Such a refusal is known by the request's bytes](any-request-took-a-413.md), whose digest is part of the `Caller`. Only the routes of edits asked for that after the body had been read.

## Fix

All routes of tables and uploads now do. No other route saves such a refusal.

## Cost

The record of an upload that was asked for with over 64 KiB of JSON has that digest too, in the field that `Request` had for it. A key that is too long is refused after the JSON has been read.

## Test

`GrownNodesTest` sends eleven kinds of write before and after its nodes get more memory. It failed before the fix.
