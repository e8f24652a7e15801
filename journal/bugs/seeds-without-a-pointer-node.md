# A node with an empty folder never found its cluster after the pointer nodes had moved

Names: members-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

All three pointer nodes were replaced. A store machine with an older cluster.json then lost its disk, and waited for ever, though four of its seeds ran.

## Cause

Only seeds with the pointer role were asked, and the saved members had gone with the disk.

## Fix

A node that doesn't follow the map asks three of its seeds and members each second, in turn, for the members that they know. It uses the answer only to find pointer nodes, whose map is checked as any other.

## Cost

Three small calls a second from each node during an outage of the pointer service.

## Test

`LostNodesTest.emptyNodeFindsItsClusterThoughAllItsPointerSeedsAreGone`.
