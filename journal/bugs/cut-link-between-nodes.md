# One cut link made two nodes fight over the same work

Names: record-2; the suspected hang of two builders that can't see each other
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A node that couldn't reach a hot table's committer sent its writes to the other one, which lost nearly every swap. Edits waited 14 s, and small uploads 30 s or more.
In the simulation, two builders that couldn't see each other took one upload from each other for as long as the cut lasted.

## Cause

Each node took a peer that missed its own pings for lost.

## Fix

A committer or builder that misses a ping is pinged through a third node. If it answers there that it is fit, calls to it go that way, it stays its tables' committer, and it keeps its uploads and claims. A node that is really lost answers on no way, so failover is as quick as before.

Having the losing committer pass its write on was dropped. If the cut node has most of the edits, it is the first committer that loses, and it has nobody to pass to.

## Cost

A new message between nodes, and one more hop during a cut. Each node pings a lost committer or builder up to five more times a second.

## Test

`CutLinksTest.writesGoRoundACutLinkToTheOneCommitter` and `buildersThatCannotSeeEachOtherLeaveEachOthersUploadsAlone`, which failed before the fix.
