# Two runs of `prepare-stop` both pass

Names: two-prepared-stops
State: open

## Who found it

An independent tester, which is a model, by reading.

## How it showed

It was not run on real nodes. `prepare-stop` passes a second voter or store node while the first that it passed has yet to stop. If both then stop, writes wait until one is back. Nothing saved is lost.

## Cause

The command reserves nothing. The map's `Restarting` record names only one serving node, so a second run also ends the first one's lent copies.

## Fix

None was built. A node could note that `Restarting` has named it, and stand in for no other from then on. But `cluster restart` names the next serving node while it stops a node of another role, and would then wait for itself.
So it takes a record of its own, at a new level, and a way to take back a reservation that is never used. The manual says to prepare one node at a time.

## Test

`StoppingVotersTest.secondVoterIsNotPassedWhileTheFirstHasYetToStop` is expected to fail. Its nodes give a made-up status.
