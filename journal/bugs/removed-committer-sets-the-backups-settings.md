# A removed committer put its old settings into later backups

Names: r3-ops-3
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A removed committer's machine rebooted, with `on_clash=file` still in its cluster.json. A later backup had that setting, so the recovered cluster's next file erased an edit. No release had this bug.

## Cause

The fix of recover-1 has each committer note its settings in the map as it starts. It didn't ask whether the node had been removed.

## Fix

A removed node notes nothing.

## Cost

None.

## Test

`SettingsInForceTest`.
