# A rerun of a recovery started the cluster, or failed on a half-renewed CA

Names: r2-vback-2, r2-vback-3
State: fixed

## Who found it

An independent tester of the fixes, which is a model. The model that wrote them mended it.

## How it showed

`recover` was killed in its last step. Its rerun started the store nodes, of which one was a pointer node too, and then neither it nor `up` would go on. After a kill within the renewal of the CA, every rerun failed.

## Cause

The first attempt's map was still in the pointer node's folder. The CA's certificate is deleted before the next is made.

## Fix

A rerun first stops this machine's nodes, deletes the maps that never ran, and ends a renewal that was begun.

## Cost

None.

## Test

`BackupTest.recoveryThatFailsWhileItRenewsTheAuthorityCanBeRunAgainOnANodeWithEveryRole`, which failed without the fix.
