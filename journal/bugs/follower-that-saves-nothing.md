# A following backup ran on and saved nothing

Names: silent-old-follower, test-oper-1
State: fixed

## Who found it

Independent testers, which are models. Another model fixed it.

## How it showed

After the documented change of the CA, a follower neither saved nor exited, and blamed the pointer service. A follower of 0.3.0 did the same after an upgrade.

## Cause

It read `cluster.json` and the CA once, and tried again after every failure but that of its release. So it also waited for ever with an old secret, or with expired keys for its bucket.

## Fix

Before each round it reads those files, and connects anew if they have changed. Its chain goes on. It also learns the pointer nodes from the map.

After a failure it asks the pointer nodes whether they let it in. If they refuse its secret or release, if it doesn't trust their certificates, or if the bucket refuses its keys, it names that cause, and exits once that has lasted 30 s. Connections that are only closed look the same at a proxy whose node is down, so it bears those for an hour.
That last rule is for refusals that a later release may invent. Exiting after any long failure was rejected, since a follower must wait out outages.

A first version exited though its files had just been renewed, because it judged by its old connections. The test found that.

The follower of 0.3.0 can't be changed. That of 0.4.0 exits at `cluster upgrade --finish`, which was checked on real processes.

## Cost

Two small files are read every two seconds. A follower whose machine gets a rotated secret over 30 s late now exits, and needs its supervisor.

## Test

`FollowingBackupTest.followerGoesOnAfterTlsIsTurnedOnAndAfterTheAuthorityChanges` and `BackupTargetTest.followerThatIsTurnedAwayByItsBucketOrItsClusterEnds`, which failed before the fix, and `PatienceTest`.
