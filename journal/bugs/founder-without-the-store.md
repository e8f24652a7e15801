# A founder that alone couldn't reach the store kept its turn

Names: founder-without-store
State: fixed

## Who found it

A model, by reading. Another model showed it on a cluster, and fixed it.

## How it showed

After a restart of all nodes, the pointer node with the best log had no way to the store. No group formed in 50 s, though the other two could reach it.

## Cause

Any obstacle was taken for one that all members would meet.

## Fix

After 5 s without an answer from the store, a founder goes to the back of the queue, as [one that cannot write](full-disk-of-the-founder.md) does. The next one starts from the same log. A refusal still keeps the turn, so that it stays in the status.

## Cost

While the store is down for all, the turn goes round, and each try of a founder fetches the best log.

## Test

`PointerRecoveryTest.coldStartGoesOnThoughTheMemberWithTheBestLogCannotReachTheStore`, which failed before the fix.
