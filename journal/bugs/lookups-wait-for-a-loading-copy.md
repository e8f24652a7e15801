# Lookups failed at a copy that was loading, while others could answer

Names: reads-1, reads-14
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

At a new holder, lookups waited 2 s and got 503 for as long as it loaded. At a holder that had missed staging, a later edit could not be read for 16.5 s.

## Cause

A node spent the whole wait on its own copy, and then asked nobody.

## Fix

Its own copy gets 250 ms, as any other does, and then comes last in the race of all holders. One that has had no view for 250 ms comes last at once. The node still remembers the version that it passed on.

## Cost

A lookup whose version no copy has now reaches every holder, and is refused up to 100 ms sooner.

## Tests

`TimelyLookupsTest.holderThatIsStillLoadingPassesLookupsOn` and `copyThatMissedStagingPassesOnALookupOfALaterEdit`, which failed before the fix.
