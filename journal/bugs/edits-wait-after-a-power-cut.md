# After a power cut at all nodes, edits wait for half a minute more

Names: edits-wait-after-a-power-cut
State: open

## Who found it

A model, [on 40 machines](../tails-on-many-machines.md#past-the-limits). Another model [traced it](../limits-after-the-fixes.md#3-after-a-power-cut).

## How it showed

At 4,000 edits a second, two committers of four cores saved edits again 13 to 15 s after the cut. The backlog was gone 29 to 32 s after that.

## Cause

The outage leaves some 55,000 edits, and new committers save only about 6,000 a second, of which new edits take 4,000. Their cores are full all that time: the compilers have one, the event loops 0.9 and the threads that commit 0.5.
On those machines the network's tunnel and the host had about one more. The load also sends a quarter to a half of the edits twice, since they are silent for too long.

[Lookups that slowed the serving nodes' start](lookups-flood-loading-nodes.md) added 10 to 17 s, and that is fixed.

## Fix

None for the rest. Two changes gained nothing, and were left out.

| Tried | From the cut until no edit waits; 52 s without either |
|---|---|
| The load resends at most 256 edits at a time, like the Java client | 55 s |
| That, and the pointer nodes' rehearsal waits for idle cores | 59 and 58 s |

## Cost

None.

## Test

None can show it without timing, since it is only how fast code runs before it is compiled. The power cut of [the scripts](../../experiments/spread/README.md) shows it.
