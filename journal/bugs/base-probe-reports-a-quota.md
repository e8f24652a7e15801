# The base probe reported a quota in place of a missing table

Names: try27-4
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A tenant at its quota of tables uploaded a 5 MB file with `--no-create` to a misspelt table. The command exited 8 and said to drop a table, where the promise is exit 3.

## Cause

[An earlier fix](refusal-of-the-base-probe-for-any-file.md) stopped judging the offer of no file, but still checked its room. The client stops at that 507. No release had this.

## Fix

The room is checked only if the upload could open. Otherwise the offer gets 412, and the file that follows gets the refusal.

## Cost

None.

## Test

`QuotasTest.quotaDoesNotKeepAFileFromItsRefusal`, which failed before the fix.
