# A killed recovery could be started with the lost cluster's secrets

Names: up-after-a-killed-recovery
State: fixed

## Who found it

A tester, which is a model. Another model repeated it on real processes, and fixed it.

## How it showed

`recover` was killed after it had written the map. `up` then started the cluster with the folder's old secret and CA, and said nothing.

## Cause

Only the lack of a map kept the nodes from starting, and the secrets are renewed after the map is written.

## Fix

The secret is now renewed last. While the folder has the secret that `recovery.unfinished` notes as the old one, `up` refuses, and so does any node that has a map. The mark alone can't decide, since a copy of the folder may leave it on other machines.

## Cost

If such a folder was copied to other machines, their `pointer` folders must be deleted before the rerun. The message says so.

## Test

`BackupTest.recoveryThatFailsWhileItRenewsTheAuthorityCanBeRunAgainOnANodeWithEveryRole`.
