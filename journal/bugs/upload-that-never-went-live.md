# An upload was saved, and never went live

State: fixed

## Who found it

A model, with serving nodes on small disks. A model fixed it.

## How it showed

An upload that fitted on the disk of none of its table's holders got 200. The copies stayed at the old version for good, even if another node had room.

## Cause

Staging was only a prefetch, so its failures were ignored. Placement knew nothing of disks.

## Fix

A holder that has no room gets another beside it before the commit. If a shard fits nowhere, the upload gets 507. A copy that missed the staging and can't load says so, and the balancer moves it.

## Cost

The balancer asks each serving node for its room every 5 s.

## Test

`ShardMovesTest`.
