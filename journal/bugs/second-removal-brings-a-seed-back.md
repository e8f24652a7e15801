# The end of a second removal put the first node back into cluster.json

Names: second-removal-brings-a-seed-back
State: fixed

## Who found it

A tester, which is a model, by reading. Another model showed it on real processes, and fixed it.

## How it showed

`cluster restart` ended two removals that had outlasted their commands. The first node was then in cluster.json again, as a seed.

## Cause

When a node leaves the file, the members that the file lacks are added. They were taken from before both removals.

## Fix

Only members that aren't leaving are added.

## Cost

None.

## Test

`SeedsInAFolderTest.endOfASecondRemovalDoesNotBringTheFirstBack`.
