# A heavy lookup waited 10 s for frozen holders

Names: heavy-lookup-waits-for-frozen-holders
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed and fixed it.

## How it showed

With both holders of a shard paused, a lookup of 1,500 keys was refused only after 10 s.

## Cause

A heavy call for rows had 10 s, and went on although the pings had found its holder silent. Each other copy was then asked in turn, with no deadline.

## Fix

The call ends once its holder counts as down, which takes up to 1.7 s. No further copy is asked in the last 750 ms.

The first form of this fix missed its own test's limit of 2.1 s, which was then raised to 2.55 s. A tester objected, so the limit is back, and the fix meets it.

## Cost

A holder that misses one ping loses its heavy calls to another.

## Test

`ShardLookupsTest.heavyLookupEndsOnceTheHoldersOfAShardAreSeenToBeSilent`, which fails without the fix.
