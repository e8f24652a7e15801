# Over TLS, a half-closed RESP pipeline loses replies

Names: try12-1
State: fixed

## Who found it

An independent tester, which is a model, while it tried to break the fix of [conn3-7](resp-half-close-full-socket.md). A model fixed it.

## How it showed

A client sent 6,000 `HGET`s over TLS 1.3 and then `close_notify`, as Java's `shutdownOutput` does. It got 256 to 768 replies and then the end of the stream. Of 10 commands, some runs answered none.
If no half close of TCP followed, the connection stayed open and silent. With that half close alone, or with `QUIT`, every reply came.

## Cause

Netty's OpenSSL engine calls `closeAll` at the first `close_notify`, as its bytecode shows, though BoringSSL could go on writing. `RespConnection` also learned of the input's end only from TCP.

## Fix

On the RESP port, `HalfClosableTls` sets the engine's `receivedShutdown` before the handshake, so Netty never closes it. The connection asks BoringSSL after each read whether the alert has come, and takes that as a half close.
The JDK's engine would need no reflection, but [is up to 75 times slower](../tls.md) on nodes that run with the quick compiler.

HTTP is unchanged. It takes a half close for the client's leaving, with or without TLS, and promises nothing else. On a cluster, a client that sent `close_notify` got the node's at once.

## Cost

One native call for each read over TLS, which was not measured. A Netty without that field fails when the port is bound.

## Test

`TlsClusterTest.respClientThatClosesItsSideGetsEveryReply`, which failed before the fix. On a cluster, 250 pipelines of up to 6,000 commands got every reply: over TLS 1.2 and 1.3, with the alert, TCP's half close or both.
