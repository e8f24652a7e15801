# A stopped backup to a bucket left rows in the temporary folder

Names: r2-ops-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A follower got SIGTERM while its bucket stalled. Its draft stayed, with a row that was purged later.

## Cause

Only `finally` blocks deleted drafts.

## Fix

Drafts are named for their target and their writer. A writer deletes its own as it exits, and the others' when it takes the lock.

## Cost

After SIGKILL they stay until the next backup to that target from that machine.

## Test

`BackupTargetTest.backupThatIsEndedInAWriteLeavesNoRowsInTheTemporaryFolder`, which failed without the fix.
