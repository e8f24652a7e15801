# A reordered rerun beat a colleague's merge that was still open

Names: try-reruns-2
State: fixed. No release had it

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A `--from --merge` committed, and its reply was lost. A colleague opened a merge. The rerun printed its rows in another order and committed again, so the colleague's rows were superseded.

## Cause

The command looked only at the history, which has no open uploads. It came with the fix of [feed4-2](feed4-2.md).

## Fix

A merge of others that is open, being built or in review counts as a write. A merge that has only fixed its base [was left for later](rerun-overtakes-a-begun-merge.md).

## Cost

After a lost reply, any open merge of others makes such a job exit with 8, even an abandoned one.

## Test

`RerunTest.aReorderedRerunDoesNotOvertakeAMergeThatIsStillOpen`, which failed before the fix.
