# A group that was cut off confirmed writes to a bucket beside its successor

Names: second-group-writes-for-5-s
State: fixed, and later for [tenants and tokens](r2-vlate-2.md) too

## Who found it

A model, from a limit in the project's records. Another model showed it against SeaweedFS, with the store alone and no cluster, and fixed it.

## How it showed

After a second era had taken the bucket's mark, a node of the first still had its puts confirmed. Its group could so confirm edits that the new one lacks, until its next check 5 s later.

## Cause

The `HEAD` after each put asked only whether the mark was there.

## Fix

If the mark's ETag has changed, the node reads it, and confirms the put only in its own era.

The same row of the records names two more cases. A lone machine with an old disk is a case of [every-disk-rolled-back](every-disk-rolled-back.md). Two new clusters on a server without conditional writes can still both take the mark, but only the last one's puts are confirmed from then on.

## Cost

One get for each node after each change of the mark, which is about once in a round of the cleaner.

## Test

`S3ObjectStoreTest.putIsNotConfirmedOnceAnotherEraHasTheBucket`.
