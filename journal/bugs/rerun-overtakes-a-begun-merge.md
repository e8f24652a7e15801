# A reordered rerun beats a merge that has only fixed its base

Names: rerun-overtakes-a-begun-merge
State: fixed from level 7

## Who found it

The model that fixed try-reruns-2.

## How it showed

Only in a test. A `--from --merge` commits, and its reply is lost. A colleague calls `beginMerge`, or starts a merge in one request whose file takes long to make. The rerun prints other bytes and commits. The colleague's rows with the same keys are then superseded, and their reply says so.

## Cause

Such a merge has its place in the order under its idempotency key, and no request listed those. It is what is left of [try-reruns-2](try-reruns-2.md).

## Fix

From level 7 the committer notes the last 20 merges that bound a key, among the table's outcomes. `GET T/uploads` shows them as `begun_merges`, and says which keys still have no outcome.
The rerun exits with 8 if such a key of others follows the first run's, or if the list no longer reaches that run.

To give the rerun the first run's place would drop a job's fresh rows, as in [feed4-5](feed4-5.md). To refuse every such rerun would stop each scheduled merge after a lost reply.
A second model found nothing that would do in what the cluster already told: other writes use up the map's revisions too, so a gap shows nothing. A bare count would not tell the job's own keys from a colleague's.

A third model built the list, but a job's own failed run then held up its next one, and it did not find why. A fourth did. A pipe fixes its base under two keys, one for a single request and one for parts, and the key that it doesn't use waits for ever.
Ending that key by a request can fail, so the state folder now remembers it: a merge's record keeps the keys of its job's later runs, once their own records have ended.

## Cost

A merge in one request stores up to 1 KB more as it opens, and the reply to `GET T/uploads` has a new field.
After a lost reply, a job whose output differs needs `--restart` if a colleague has begun a merge and left it, or if 20 merges have been begun since.

## Test

`RerunTest.aReorderedRerunDoesNotOvertakeAMergeThatHasOnlyFixedItsBase` was an expected failure until the fix. `aReorderedRerunIsNotHeldUpByEarlierOrRefusedMergesOrItsOwnFailedRun` checks the other side, and fails without the remembered keys.
