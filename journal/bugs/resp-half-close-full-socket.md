# A half-closed RESP pipeline was cut when its replies filled the socket

Names: conn3-7
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

6,000 `HGET`s of 1 kB and a half close got 4,238 replies and a clean end, if the client began to read half a second later.

## Cause

A bug of Netty 4.2.21. The tester saw `epoll_ctl` fail with ENOENT in a debugger, and the bytecode of `DefaultEpollIoRegistration.submit` shows why: once no event is wanted it deletes the socket from the epoll set, but leaves its state at `Added`, so it later tries to modify the entry. No event is wanted when reading is off and the half close has been seen. The next wait to write then fails and closes the connection. So did turning reading on again, which is reads-9.

## Fix

`EpollWatch` keeps `EPOLLERR` among a RESP connection's flags, so they are never empty. After the end of the input it adds `EPOLLET`, so that a reset can't spin the loop. Only RESP allows a half close.

## Cost

It calls Netty's protected `setFlag` by reflection. Delete it once Netty is mended.

## Tests

`RespPipelinesTest.clientThatClosesItsSideGetsEveryReplyThoughTheyFillTheSocket`, which failed before the fix.
