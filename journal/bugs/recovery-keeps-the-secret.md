# A recovery into the old folder kept the lost cluster's secret

Names: backup-5
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With the nodes' folders emptied, `recover` into the same cluster folder kept `cluster.secret`, and an admin token that had been rotated after the backup. It said that the token was new.

## Cause

Only the admin token was renewed, and only if the backup knew its hash.

## Fix

Token and secret are always renewed, after the store is filled and before the pointer nodes are formatted. The file of an unfinished rotation is emptied, so that a copy of the folder empties it on other machines.
A private CA that is older than the backup is replaced, with the hosts' certificates. A newer one stays, since clients may have been given it between `cluster init` and `recover`.

## Cost

A token that was read between `cluster init` and `recover` no longer works.

## Test

`BackupTest.recoveryIntoTheLostClustersFolderKeepsNoneOfItsSecrets`, which failed before the fix.
