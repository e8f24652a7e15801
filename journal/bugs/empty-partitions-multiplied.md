# Each rebase multiplied a run's empty partitions

Names: empty-partitions-multiplied
State: fixed

## Who found it

The simulation, with the fresh seed 7200156 of `TwinsTest` on 37b38bd1. Models traced and fixed it.

## How it showed

The story ran into the limit on events. One run had 27 entries in 2,048 partitions.

## Cause

A round chose its partitions by the bytes of its input, and an empty partition has 40. With the simulation's smallest run files, that gave more partitions each time. Real sizes can't start it.

## Fix

Size alone gives a round no more partitions than it has entries, rounded up to a power of two.

## Cost

None.

## Test

`BoundedUploadsTest.partitionsOfAFewEditsDoNotMultiplyWithEachRebase`, which fails without the fix.
