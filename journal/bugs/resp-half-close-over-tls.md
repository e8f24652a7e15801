# Over TLS, a half-closed RESP pipeline loses replies

Names: try12-1
State: open

## Who found it

An independent tester, which is a model, while it tried to break the fix of [conn3-7](resp-half-close-full-socket.md).

## How it showed

A client sent 6,000 `HGET`s over TLS 1.3 and then `close_notify`, as Java's `shutdownOutput` does. It got 256 to 768 replies and then the end of the stream. Of 10 commands, some runs answered none.
If no half close of TCP followed, the connection stayed open and silent. With that half close alone, or with `QUIT`, every reply came.

## Cause

Probably that Netty's OpenSSL engine closes both directions at a `close_notify`. That was not traced. `RespConnection` also learns of the input's end only from TCP.

## Fix

None was tried, for lack of time. It may take the JDK's TLS engine on the RESP port, or holding the alert back until the replies are written.

## Cost

None.

## Test

`TlsClusterTest.respClientThatClosesItsSideGetsEveryReply`, which is expected to fail.
