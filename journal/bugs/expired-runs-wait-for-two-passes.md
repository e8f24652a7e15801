# In a store of many windows, expired runs stayed for two slow passes

Names: seed 200408
State: fixed

## Who found it

The simulation. A model fixed it.

## How it showed

The seed has no faults, small runs and windows of 64 objects. It had once passed the limit on events. That no longer showed: it ended within the limit, but with some 2,500 runs and remnants left after 80 s. No cluster was run at that size.

## Cause

Nothing spins. Without an erasure, the cleaner took [one window a round](slow-pass-of-the-cleaner.md), and a run needs one pass to be condemned and another to be swept.

## Fix

While a sweep is due, a round goes on to the end of the pass, for no longer than its pause.

## Cost

In a store of several windows in which runs expire all the time, the cleaner lists for up to half of its time. A store of one window is cleaned as before.

## Test

`LargeStoreTest.expiredRunsOfManyWindowsDoNotTakeARoundForEach`, which failed before the fix. The seed passes, with and without purges.
