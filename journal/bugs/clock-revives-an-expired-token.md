# A clock that was set back revived an expired token

Names: clock-revives-an-expired-token, r1-vcore-1
State: fixed

## Who found it

A model, by reading. A model fixed it.

## How it showed

In the simulation: after a node's clock was set back by an hour, a token of 20 s worked there for that hour.

## Cause

Expiry went by each node's wall clock alone.

## Fix

Each node also runs a timer for each expiring token, on its monotonic time. That holds on a node that is cut off, but ends with the process. So once the timers of most members have run out, the token is revoked through the log, which takes about a second.
At first a majority of those that answered was enough. An independent tester, which is a model, then had one node with a wrong clock revoke a sound token while the others were silent for 2 s.

| Other design | Why not |
|---|---|
| A node's time never goes back | After one jump ahead, every new token is dead on that node |
| One node revokes by its own clock | Its wrong clock would end all tenants' expiring tokens for good |
| The cluster's steady time | It loses each outage, and up to 30 s at a restart, and old tokens have no date in it |

Time that passes while every node is down is known only from the clocks. If most of them are behind at the next start, nothing can tell that from a shorter stop.

## Cost

A node that starts with its clock ahead ends tokens that much early until it restarts, and if most do, those tokens end for good. Every node decodes each token's record once. An expiry takes a call to each node, and a swap.

## Test

`TokenExpiryTest`. Two of its tests failed without the fix, one guards against clocks that run ahead, and one failed with the first majority.
