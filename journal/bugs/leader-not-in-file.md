# A node whose cluster.json lacked the new leader could not write

Names: upkeep-known25
State: fixed

## Who found it

An independent tester, which is a model, from a limit in the project's own records. A model fixed it.

## How it showed

While a new file was handed out, the new pointer member came to lead. Edits through a node with the old file got 503.

## Cause

A node looked for the leader only among the members in its own file.

## Fix

When a ready member reports a voter that the node doesn't list, the node gets its address from that member, and asks it too. It takes one running member that both has the new file and is in the old one.

## Cost

A new call between nodes.

## Test

`PointerChangesTest.nodeWhoseFileLacksTheLeaderFindsItThroughAnotherMember`, which failed before the fix. The tester's script, run later on a cluster, had its edit saved.
