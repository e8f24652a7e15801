# A reordered rerun beats a merge that has only fixed its base

Names: rerun-overtakes-a-begun-merge
State: open

## Who found it

The model that fixed try-reruns-2.

## How it showed

Only in a test. A `--from --merge` commits, and its reply is lost. A colleague calls `beginMerge`, or starts a merge in one request whose file takes long to make. The rerun prints other bytes and commits. The colleague's rows with the same keys are then superseded, and their reply says so.

## Cause

Such a merge has its place in the order under its idempotency key, and no request lists those. It is what is left of [try-reruns-2](try-reruns-2.md).

## Fix

None yet. To give the rerun the first run's place would drop a job's fresh rows, as in [feed4-5](feed4-5.md). To refuse every such rerun would stop each scheduled merge after a lost reply. The cluster would have to tell whether any merge was begun since a given one.

A second model looked for that in what the cluster already tells, and built nothing. The order of openings is by the map's revisions, which other writes use up too, so a gap shows nothing. The list of recent uploads leaves out the request that fixes a base, and holds only 20.
A count of the merges begun on each table would do, if the reply to that request told it and the run saved it. That needs a new stored field, and a new one in the reply.

A third model built a list instead, since a count would not tell the job's own keys from a colleague's. From level 7 the committer noted the last 20 merges that bound a key, among the table's outcomes. `GET T/uploads` told which had no outcome yet, and the rerun exited with 8 if one of others followed the first run's.
That made the test below pass. But a rerun was also refused after a sequence with no waiting merge since its first run: a merge begun earlier, a refused merge, and a run of the job that printed nothing. That would stop a scheduled job for good, so the change was left out. Which of the three caused it is not known. The approach is still worth finishing.

## Cost

None.

## Test

`RerunTest.aReorderedRerunDoesNotOvertakeAMergeThatHasOnlyFixedItsBase` is an expected failure.

[The attempt](../../experiments/begun-merges/attempt.patch) applies to about 5afaed1c. Its own text calls the bug fixed, which it is not.
