# When a busy table's copy moved, the Java client refused its lookups for seconds

Names: busy-table-that-moves
State: fixed

## Who found it

A model, in [runs on 40 machines](../tails-on-many-machines.md#past-the-limits), where it was put down to new processes. Another model traced and fixed it.

## How it showed

Under the mixed load, one of three clients waited 2 s and got `too_many_requests` for 12 s, some 20 to 35 s after the load began. 3,141 lookups failed.

On eight serving nodes, where the balancer moved nothing, new processes refused no lookup. Then two of the three copies of each client's busiest table were taken away. One client waited 2 s, and 5,738 keys of that table failed.
That the balancer had moved such a table in the earlier runs is inferred from those signs, since their logs are gone.

## Cause

- The client fetched the placement every 15 s, and nothing told it that a node had lost a copy. That node forwarded each of the table's 17,000 lookups a second in a task of its own.
- Lookups that had queued for that node stayed there after the fetch, and those that were sent again kept their old route.
- [The node's forwarding fell to 300 lookups a second](forwarded-reads-one-by-one.md).

## Fix

Once nodes have put off 500 lookups, the client fetches the placement's changes within 200 ms. After any change, queued lookups choose their node anew, and so does each lookup that is sent again.

With both fixes, the same step was taken twice for each of the three clients. No lookup failed, and the longest batch took 0.22 s.

## Cost

A client whose lookups nearly all wait, as in a table in shards, fetches the changes up to five times a second, and at most once for 500 lookups.

## Test

`SlowTableTest.busyTableIsFollowedFromANodeThatHasLostItsCopyWithTheLookupsThatQueueThere`, which failed before the fix.
