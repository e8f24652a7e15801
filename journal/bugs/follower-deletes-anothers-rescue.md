# A follower deleted a rescue that it couldn't read

Names: follower-deletes-anothers-rescue
State: fixed

## Who found it

A tester, which is a model, by reading. Another model showed it on real processes, and fixed it.

## How it showed

A folder had another cluster's rescue, with a damaged header or with the number of a later format. A follower deleted it and its objects. They may be all that is left of a table. No release had rescues.

## Cause

The fix of r2-vback-4 took every unreadable rescue for the follower's own.

## Fix

A rescue's name has a hash of its cluster's line. An unreadable one goes only if that is the follower's, and its format isn't a later one.

## Cost

Like any other unreadable backup, such a file stops the tidying until it is moved away, since nobody can tell which objects it needs. The follower says so. The same goes for its own damaged rescue, if a build before this fix named it.

## Test

`UpkeepTest.unreadableRescueOfAnotherClusterOrALaterReleaseStays`.
