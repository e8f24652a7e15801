# A backup never ended after its nodes had stalled

Names: stuck-close
State: fixed

## Who found it

`bin/check-all`, on a machine with a load of 300. A model traced and fixed it.

## How it showed

With TLS, `almanac backup` printed "0 tables, 0 B" for ten minutes. With all nodes frozen for 17 s at a time on that machine, 6 of 13 backups hung: three before their first byte, and three after their last.

## Cause

A command whose call fails asks the pointer nodes why, on event loops of its own, and then waited without a limit for Vert.x to close them. In all six thread dumps it waited there, long after the nodes were back.
The closing had begun just as the connections' timeouts ran out. Why Vert.x then gets stuck was not traced: 64 such commands against a silent port, in one process, all ended.

## Fix

`PeerNetwork.close` waits 5 s at most. Every place that waited for event loops to close now uses it: also the store's client, a store node's ports and repairs, and a pointer node's port.
The same script then had no hang in 24 backups, but the load had fallen to about 50.

## Cost

A closing that is stuck leaves a few idle threads until the process ends.

## Test

`PeerNetworkTest.closingOfEventLoopsEndsThoughVertxIsStuck`, which failed with the limit taken out.
