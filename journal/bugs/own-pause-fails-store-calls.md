# A process that stood still failed its calls to sound store nodes

Names: own-pause-fails-store-calls
State: fixed

## Who found it

A model, which ran the store's tests while it stopped their process for up to 6 s at random. The same model fixed it.

## How it showed

A put in `ChangingListTest` failed with "no answer in time", though the store nodes had had no more time to answer than the caller to listen.

## Cause

Calls were timed by the real clock, and an event loop that wakes may run its timers before it reads its sockets.

## Fix

They are timed by a `WakingClock`, on which each standstill of the caller's loop counts as half a second. A wait for a connection that fails after such a standstill is made again.

## Cost

In a starved process, a call to a node that is really silent fails later by the time that the process stood still.

## Test

`WakingClockTest`, and the store's tests under the same pauses.
