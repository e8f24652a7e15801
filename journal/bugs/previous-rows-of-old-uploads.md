# Uploads that 0.1.0 committed reported `previous_rows: 0`

Names: backup-9
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

After the upgrade, a retry and `GET U` gave 0 for an upload that had replaced 500 rows.

## Cause

The stored result lacks the field, which was read as 0.

## Fix

The reply leaves the field out for such a result, as it does the columns.

## Cost

None.

## Test

`UploadRepliesTest`, which failed before the fix.
