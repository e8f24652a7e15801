# Lowering `copies` kept the dead copy

Names: reads-3
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

With one of three holders dead, `{"copies": 1}` kept only that one, and every lookup got 503.

## Cause

Any change of settings, and a restore of a dropped table, cut the list of holders at `copies`, whatever their state.

## Fix

Those only add holders. The balancer takes spare ones away, a dead one first, once those that stay have caught up.

## Cost

Spare copies go at the balancer's next round, not with the reply.

## Tests

`TimelyLookupsTest.loweringCopiesKeepsOneThatAnswers`, which failed before the fix.
