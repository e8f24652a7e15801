# A RESP client that closed its own side lost the last replies

Names: reads-9
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

5,000 commands and a half close got 3,840 replies and a clean end.

## Cause

The connection ended when it turned reading on again after the end of its input, which it did once less than 64 KiB of commands were left. The reason is [a bug of Netty](resp-half-close-full-socket.md).

## Fix

Reading stays off once the input has ended.

## Cost

None.

## Tests

`RespPipelinesTest.clientThatClosesItsSideGetsEveryReply`, which failed before the fix. Of 300 half-closed pipelines of many sizes, 144 lost replies before and none after.
