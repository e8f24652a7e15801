# A pointer leader that the committers couldn't reach stopped all writes

Names: the suspected hang of a leader that was cut off from the committers; links-5
State: fixed

## Who found it

An independent tester, which is a model, saw it once. A model confirmed and fixed it.

## How it showed

No write was saved for as long as the links between the leader and the committers were cut.

## Cause

The leader still reached its followers, so no other was elected, and nodes called only the leader.

## Fix

A member that doesn't answer is asked through a follower. If it leads, swaps and the feed go that way, and the direct way is tried each second. The follower passes on the caller's era and not its own, so the leader checks the caller as before.

At first only one follower was asked. If that one followed the leader but couldn't call its pointer port, the node stayed cut off. Each failure now moves on to the next follower. A follower that is cut from the leader altogether was never in the way, since it stops being ready.

Having the leader step down was dropped: nodes that each miss another member would pass the lead round for ever.

## Cost

A new call between nodes, and one more hop during a cut.

## Test

`PointerChangesTest.nodeThatCannotReachTheLeaderSwapsAndFollowsThroughAFollower` and `followerThatCannotCallTheLeaderEitherIsPassedOver`, which failed before their fixes, and the fault `lone-leader` of `bin/check-hosts`.
