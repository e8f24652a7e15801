# The advised retry called a saved upload refused

Names: clients-3
State: fixed

## Who found it

An independent tester, which is a model. A model worked on it.

## How it showed

The reply to a file that was committed by its digest was lost. The advised `--idempotency-key` run exited 5.

## Cause

With a key the file goes in one request, which is another request than the digest of its parts.

## Fix

The command keeps a bookmark for the commit by digest, and advises the same command, which gets the first outcome. A lost reply to the dry run that recognises an export exits 7.

## Cost

One more small state file while the command runs.

## Test

`UploadTest.aLostReplyToAnUnsentFileIsSettledByTheSameCommand`.
The tester's script now says UNSURE, since it also mutes the request that opens the upload. A copy that mutes only the commit by digest is WRONG on 473963f and RIGHT here.

Another model checked that. The script's own run now ends with exit code 7 before anything is written, which is true, so it never reaches its trigger. The copy is fair, but knows the commit by its query and would miss a second write.
So the reader made a stricter one from the tester's script. It loses a reply only once the write is saved, whatever the request, saves an edit before the advised run, and wants that edit and its version to stay.
It too is WRONG on 473963f, with exit code 5, and RIGHT here. The bug is gone.

A third model ran it again, with the same result. The listed script will always say UNSURE: it loses the reply to every POST, and the command now opens an upload, and asks with a digest of zeros, before it commits. It stops at the first of those, with the table unchanged.
Losing only the replies to `same_as` now stops it early too. With replies lost only once the write is saved, the command exits 8, and the advised run exits 0 with that same version. 473963f exits 5 there.
