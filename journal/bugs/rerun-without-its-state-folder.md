# A rerun with neither its state folder nor a key commits again

Names: rerun-without-its-state-folder
State: open for a merge. A replace commits again too, but keeps later merges

## Who found it

A model, by reading. Another model checked the argument.

## How it showed

After a lost reply, the same command runs in a fresh container. It is a new upload, and replaces later merges.

## Cause

The cluster gets the very requests of somebody who means to load that file again. A key made from the content would give files A, B and A only two uploads.

## Fix

It is still a new upload, but merges now stand against its file. The documented cure, `--idempotency-key`, was refused for a folder or several files, and now works. The opening has that key, and the parts and the commit have keys made from the upload's id. So the cluster refuses a run with other files, even after the commit.

## Cost

Each run under a given key sends all of its files, and the first file goes alone.

## Test

`RerunTest.aRerunWithNeitherAKeyNorItsStateFolderKeepsLaterMerges`. `aKeyGivesSeveralFilesOneOutcomeWithoutTheStateFolder` holds the cure.
`KeylessRerunTest` is expected to fail.
