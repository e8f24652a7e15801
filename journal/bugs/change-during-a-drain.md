# A removal undid a change that came during its drain

Names: try26-4
State: fixed

## Who found it

A tester of the fix of stale-cluster-file. Testers and fixers are models.

## How it showed

`cluster remove build-1` waited for uploads. Another operator added a node from another folder. The removal then wrote a cluster.json without it.

## Cause

The file was compared with the nodes only before the drain.

## Fix

After the drain the command reads its file again, and compares it with the nodes again.

Not covered, and only read: two commands in two folders that both write their file before either is copied. Each then tells its operator to copy another file, and waits for the nodes to have read it.

## Cost

The node stays drained until the command is run again.

## Test

`ServingChangesTest.removalKeepsAChangeOfTheFileThatCameDuringItsDrain` failed before the fix. Only the tester's script has two folders.
