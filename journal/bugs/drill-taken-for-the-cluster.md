# `recover` took a drill's backup of 0.1.0 for the newest

Names: leads-10
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A cluster of 0.1.0 and one recovered from it shared a folder of backups. `recover` took the drill's without a word, and the real cluster's later write was missing.

## Cause

A backup of 0.1.0 has no identity, so its history was named after its admin token. A recovery by 0.1.0 kept that token, and its revision jumped, so the drill seemed to be the same history, further on.

## Fix

Two such backups are of one history only if their revisions are within 2^36, half of the least jump. A cluster that was formatted anew also kept its token, so their oldest tenants must have been made at the same time too.
Otherwise `recover` lists the candidates.

Two clusters that 0.1.0 recovered within 19 hours of each other, from separate copies of one folder, still look like one. Their backups record nothing else that tells them apart.

## Cost

After a real recovery by 0.1.0, the operator must name a file while the folder has backups from before and after it.

## Test

The two tests of release one in `BackupFolderTest`. Both failed before the fix.
