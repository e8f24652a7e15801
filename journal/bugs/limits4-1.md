# Patches that waited for a lost copy stopped every tenant's puts

Names: limits4-1
State: fixed. The patches themselves [still wait](patch-waits-for-an-index.md)

## Who found it

An independent tester, which is a model, on 17 machines after a power cut. A model fixed it.

## How it showed

A large table saved no edit for 50 s, and a quiet tenant waited 34 s. On one machine, with the only copy frozen and 240 patches a second, a tenth of all puts waited 5 to 7 s.

## Cause

An edit held its place in the node's window until it ended. Waiting patches filled the window, and their tenant's puts queued behind them. Once the queue was a crowd, nobody was let past a full window.

## Fix

The node that admits an edit can't know why it is slow, since its committer may be another. But it can see that others pass it.

- Work gives up its place, and goes on, when work that began over 250 ms later has ended. On a slow store that lead is twice the time for which the window was sized. The budget still bounds its memory.
- When nothing has begun for that long, one request of a tenant with nothing in hand begins anyway. Otherwise work that filled every place could never be passed.
- A tenant's edits that read rows have a line of their own, so its puts never stand behind them.

| Option that lost | Why |
|---|---|
| A second window for patches | One table's waiting patches would still stop all other patches |
| Give a place up after a fixed time | In an outage all work is late. The window would then let everything in, and the committers would meet it all at once |
| Have the committer say that a write waits | A new message, for each kind of wait |

These were weighed, not built. The rule holds for reads and small uploads too, with their longer delays.

With the tester's script, the longest put took 0.7 s on four cores that also indexed the table, and none was refused.

## Cost

A tenant that sends both kinds of edit has two shares of a full window. Past about 500 waiting patches a second, its patches of other tables queue behind them, but no other tenant's do.

## Tests

Three in `EditAdmissionTest`, beginning with `patchesThatWaitForALostCopyHoldUpNoOtherEdit`. All failed before the fix.
