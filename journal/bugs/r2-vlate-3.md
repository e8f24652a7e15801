# A seed made a cluster on one machine look like one on several

Names: r2-vlate-3
State: fixed

## Who found it

An independent tester of the fixes, which is a model. Another model fixed it.

## How it showed

After a removal beside a joined node, `cluster add` waited for systemd, and `up --set` called the stopped cluster running. No release had this.

## Cause

The fix of r2-ops-3 enters seeds into cluster.json, and both checks counted them.

## Fix

Only the folder's own nodes say where it runs. A seed counts as running only if it listens.

## Cost

None.

## Test

`SeedsInAFolderTest`, which failed without the fix.
