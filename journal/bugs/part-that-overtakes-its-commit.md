# A part that raced a commit of fewer parts was answered 200 and left out

Names: core4-lead-freeze
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed it and fixed it.

## How it showed

Part 3 was sent while a commit of 1 part was on its way to the committer. Both got 200, and the table lacked the part's rows. In either order, one of the two is refused.
The window is wide: on a cluster, 82 of 150 parts that were sent together with the commit fell into it.

## Cause

The commit counts the parts in its node's mirror, and its swap requires only the upload's record, which a part doesn't change.

## Fix

No part is saved once the upload is frozen, so the builder sees them all. It refuses the upload if there is one above those that the commit names.
Requiring every higher part's absence would put 10,000 conditions into each commit, and having each part change the upload's record would make parallel parts conflict.

## Cost

In this race the 400 `invalid_request` ends the upload, where otherwise it stays open. With `wait=false` the refusal comes after the 202, in the upload's state.

## Test

`LateRetriesTest.partThatOvertakesACommitOfFewerIsNotLeftOut`, which failed before the fix.
