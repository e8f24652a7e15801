# A client that was behind with its replies as it began to follow never got them

Names: read-races-1
State: fixed

## Who found it

A model that read the move to the followers' thread against Netty's code, and then showed it on real nodes. Another model fixed it.

## How it showed

A client pipelined 540 lookups and then `FOLLOW`. It got 270 replies, and was disconnected after 31 s. The Java client follows on connections of their own, so it was not exposed.

## Cause

Netty forgets a channel's epoll flags when it is deregistered, and with them its wait to write. With over 256 KiB unsent, the followers' thread ran no command, so nothing flushed again.

## Fix

A connection moves only once its socket has taken all earlier replies. That also leaves no flush queued on the old loop.

## Cost

None.

## Test

`FollowTest.clientThatIsBehindWithItsRepliesAsItBeginsToFollowGetsThemAll`, which fails on 23e23281.
