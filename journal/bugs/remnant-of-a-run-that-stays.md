# A merge saved a remnant for a run that stayed, and it was never deleted

Names: none
State: fixed

## Who found it

The simulation, in one of the first hundred stories with purges. A model traced and fixed it. It was not shown on a cluster.

## How it showed

A remnant was still in the store when all garbage should have gone. No row was wrong.

## Cause

A merged run gets no remnant if the table still names another object of its owner, since an owner's objects go together. That check left out the files that the base lists, and a purge writes
edits, outcomes and notes under one owner.

## Fix

The check takes in the base's files.

## Cost

None.

## Test

Seed 28 of `SimulationTest.promisesHoldUnderPurges` failed before the fix, and seeds 0 to 159 pass after it. CI plays fewer seeds, and any change to the engine changes what a seed meets, so no test pins this.
