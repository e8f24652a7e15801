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

The builder waits up to 30 s for nodes that are down or silent. At first it then refused all the same, which only narrowed the bug. Now it answers 503 and names them, so an accepted upload is tried again
until they answer or are removed. Committing anyway would leave a table that no copy can load if they never return.

## Cost

While a serving node is down, an upload that really fits nowhere gets 503 and not 507, and an accepted one has no outcome.

## Test

`ShardMovesTest.anUploadIsNotRefusedForRoomWhileTheNodesThatHaveItLackThePointerService`, with silences of 10 s and 100 s. The longer one fails with the first fix alone.
