# Removing the first machines left the operator's cluster.json without a node

Names: r2-ops-3
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

Three nodes were replaced by `join` and `cluster remove`. `backup` and `status` then said that the healthy cluster was not running.

## Cause

A removal struck its node from the file, and nothing entered the members that had joined from other folders.

## Fix

When a node is struck from the file, the members that it lacks are added as seeds, which that folder never starts. `up` does the same for a removal that outlasted its command.

## Cost

None.

## Test

`ServingChangesTest.nodeJoinsWithTheSecretAloneAndOutlivesAChangeFromAFolderThatLacksIt`.
