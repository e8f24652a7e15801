# In a very large store, purged bytes stay for over an hour

Names: slow-pass
State: open

## Who found it

An independent reader, which is a model, in [the fix of the cleaner's listing](cleaner-lists-the-whole-store.md). A model showed it in the simulation. It was not run on a cluster.

## How it showed

With 150 windows of runs, a purged run whose window had just passed was still there after 120 rounds.

## Cause

A round looks at one window, and rounds are 30 s apart. Before that fix, such a store would have ended its builder.

## Fix

None was tried, for lack of time. While an erasure is pending, rounds could follow each other without the pause.

The reader had three more leads, none of them run:

- The pass's place is only in memory, so a builder that restarts often never reaches the last windows.
- A round counts as clean though it spared a purged file for a pin, such as a stalled export's. So the erasure may end up to a pass before that file goes.
- The segments' pass must end in the same round as the windows', which steady purges may keep from happening.

## Cost

None.

## Test

`LargeStoreTest.purgedRunGoesWithinTheRoundsOfAnHour`, which is expected to fail.
