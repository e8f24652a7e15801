# A node took a revoked token again after a restart

Names: revoked-token-returns
State: fixed

## Who found it

A model, by reading. Another model showed it in the simulation, and fixed it.

## How it showed

A node confirmed a revocation, restarted without the pointer service beside a node that had missed it, and took the token again.

## Cause

What a node had only heard of was in its memory. And a node without a map took any other node's word for a token, however old that node's mirror was.

## Fix

The proof holds the revocations that the node has only heard of, and on a node without copies the revision of the last one in its mirror. A voucher counts only if its mirror has reached that revision or, without a proof, the barrier that was passed for this process.
A remote node's saved map no longer needs its own list.

Refusing every token until that barrier was tried first. It ended connections that only have to wait, so they are let in, and all nodes are asked for revocations before the first lookup.

## Cost

64 KiB of each proof. A node that has heard of more than about 3,800 revocations which its mirror lacks needs a barrier after a restart.

## Test

`RevocationsTest.nodeThatHasConfirmedARevocationKeepsItAcrossARestartAmongNodesThatMissedIt` failed without the fix in three of its four cases, and so did `nodeThatHasRebootedTakesNoTokenOnTheWordOfOneThatMissedItsRevocation`.
