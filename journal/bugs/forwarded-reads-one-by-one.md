# A connection's forwarded reads of an edited table fell to one for each round trip

Names: forwarded-reads-one-by-one
State: fixed

## Who found it

A model, in the trace of [a busy table that moved](busy-table-that-moves.md).

## How it showed

A node that had forwarded 6,500 lookups a second for one connection fell to 300, with thousands waiting. The rate was the only sign on real nodes, and the test shows the mechanism.

## Cause

[A read that finds an older version than one before it](resp-replies-went-back.md) is run again. It then finds the present version, so every read behind it is too old in turn. Each was run again only once the one before it had ended, and under steady edits the line never caught up.

## Fix

When a read is run again, so are those of the next 255 that are already known to be too old. Each is still judged after all before it, so no reply goes back.

## Cost

A read can be run more than twice.

## Test

`OpenReadsTest.readsBehindARepeatedOneDontEachTakeARoundTripOfTheirOwn`, which failed before the fix. `noReplyGoesBackInWhateverOrderReadsAndTheirRepeatsEnd` checks the order.
