# An upload got 507 while serving nodes had room

Names: upload-refused-while-room-is-silent
State: fixed

## Who found it

An independent tester, which is a model, saw it once. A model showed and fixed it.

## How it showed

One serving disk was full, and the other serving nodes lacked the pointer service for some seconds. An accepted replace was refused for good. The simulation repeats that.

## Cause

Such nodes count as down, and a file that fitted on no live node counted as fitting nowhere.

## Fix

The builder waits up to 30 s for nodes that are down or silent. After that it refuses, and names them. Committing anyway would leave a table that no copy can load if they never return.

## Cost

While a serving node is down, an upload that really fits nowhere is refused 30 s later.

## Test

`ShardMovesTest.anUploadIsNotRefusedForRoomWhileTheNodesThatHaveItLackThePointerService`, which fails without the fix.
