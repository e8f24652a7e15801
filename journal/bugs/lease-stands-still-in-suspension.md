# A local table's lease stood still while the machine was suspended

Names: none
State: fixed

## Who found it

A model, from a limit in the project's own records. No run showed it.

## How it showed

A machine that woke after days would give its local tables as fresh for up to 5 s, and as stale for the rest of their lease, even past the token's expiry.

## Cause

`LocalClock` was `System.nanoTime`, which doesn't count a suspension on Linux.

## Fix

Each reading also looks at the time of day, and adds what that has gained on the steady clock. A clock that is set back takes nothing off. A background check would have left the first lookups after waking wrong.

## Test

`LocalClockTest`, with clocks of its own. Its first test failed with the gain left out. No test suspends a machine.

## Cost

One more reading of a clock for each call. If the time of day is set forward, the tables age by as much until a node next vouches for them.
