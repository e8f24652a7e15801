# Writes stopped for good after two pointer followers lost power beside a busy leader

Names: r5-core-1
State: fixed

## Who found it

An independent tester, which is a model, with a recorder that cuts the power of ext4 disks. Another model fixed it.

## How it showed

Two voters of three crashed with their machines and came back, while clients kept sending edits. All nodes were up, and no write was saved until a person restarted the leader. Without clients the cluster recovered.

## Cause

Ratis checks that a leader has its majority only after 1.8 s without an event, and each append is one. So a busy leader stayed in office.
The two followers saw a leader, and kept trying to join it, which takes a commit. The leader stops for a cold start only once it leads no more.

## Fix

`LeaderWatch` has a leader step down once no majority has answered it for ten elections' time, if the members' reports show no running majority either. The rest is the path that an idle leader always took.
The second condition spares a leader whose followers run but have slow disks.

## Cost

None in a sound group. A leader that is cut off, and still has clients, now steps down too.

## Test

`PointerRecoveryTest.groupGoesOnAfterBothFollowersLosePowerBesideABusyLeader`, which fails without the fix.
