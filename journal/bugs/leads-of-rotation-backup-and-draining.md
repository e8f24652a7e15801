# Seven leads in rotation, backup, recovery and draining

Names: rotate-1, rotate-2, rotate-3, rotate-4, rotate-5, rotate-6, rotate-7
State: fixed

## Who found them

Two models, mostly by reading: a tester of the operator's tools, and the fixer of the stores' folders. Another model tried each on a cluster, and fixed it.

## rotate-1: a rotation left the current secret in force

`cluster rotate` was killed once the new token was in use. A later run reported success, and `admin.token` was unchanged and accepted. So was `cluster.secret`.
The command only finished the old rotation, whose secret may have been in use, and leaked, for months. It now finishes that one and then makes its own. It
can't know how old an interruption is, so it always does both. A rerun after the switch also asks for the secret's own file first, where it used to ask for the list, and wait for nodes to have both.

Cost: a rerun takes up to twice as long. Test: `RotationTest.rotationAfterAnInterruptedOneLeavesNoKnownSecretInForce`.

## rotate-2: a stale `recovery.unfinished`

A crash just after the pointer nodes' folders are written leaves the file, and the cluster then starts with `up`. With the file put there by hand, `recover` into a running
cluster's folder began to write to its store, failed after a minute, and stopped every node. The file turned off both checks. It now excuses only what a recovery writes: objects,
and pointer folders that have never run. A store with a mark, or a pointer folder that has run, is refused.

Cost: none. Test: `BackupTest.markOfAnUnfinishedRecoveryExposesNoClusterThatHasRun`.

## rotate-3: `--keep` counted backups that lack a table

After one whole backup, a new upload, two backups without a damaged table, and the table's drop, `--keep 2` deleted the only one that had it. It now keeps the newest N, and the newest N that
left nothing out. The table's last backup still goes after N more whole ones, as a dropped table's does.

Cost: up to N - 1 more backups stay for a while, with any rows that were purged since. Test: `BackupTest.damagedTableIsLeftOutAndCostsNoEarlierBackup`, extended.

## rotate-4: a backup across `rotate secret`

The command read the secret once, so nodes refused it after the rotation. It failed, and couldn't lift its hold on the cleaner. An operator's command now reads the file before each
request. A command on another machine follows that machine's copy of the file.

Cost: one small read for each of its requests. Test: `RotationTest.operatorsCommandOutlivesARotationOfTheSecret`.

## rotate-5: 503 for a damaged table without a copy

A holder only said that it had no copy yet, so clients retried for ever. A holder whose load fails for a lost file now confirms that with a survey of the store, once for each pointer, and says so. The
lookup gets `table_damaged` only if all holders say so: one that is silent may have a sound copy. A loaded copy that can't reach a `min_version` still says `version_not_reached`.

Cost: that survey. Tests: `DamagedTablesTest.lookupsSayThatTheTableIsDamagedUntilItIsReplaced`, and `lookupsAreOnlyUnavailableWhileASoundCopyIsOutOfReach`, which guards the other side and passed before too.

## rotate-6: a drain that new tables outran

A new table took draining nodes last, but did take them to reach its three copies. The balancer took them away only at its next round, so the drain never saw the node empty. A draining node is now
added only if no other holder is alive.

Cost: such tables have two copies from the start, as all others have after the drain. Test: `MovingCopiesTest.newTableGetsACopyOnADrainingNodeOnlyIfNoOtherIsAlive`.

## rotate-7: `restart` after a change of `tls`

The command spoke the new protocol to nodes that spoke the old, took them for busy, and waited. Every change of nodes now first asks each for its web page, without a token, to see which it speaks, and refuses with the steps.

Cost: one or two requests to each node, and up to 4 s for one that is frozen. Test: `RotationTest.switchOfTlsIsRefusedAtOnceUntilAllNodesHaveStopped`.
