# An export sent back as edits got 413, and then committed under the same key

Names: core4-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Patches made 70 rows 1 MB wide. An export that changed those rows came back with `as_edits=true`, and got 413. Ten rows were patched short again, and the same request under the same key committed.

## Cause

An upload's `too_large` counted as the file's fault, which leaves the key free for a mended file. This one rests on the table's edits.

## Fix

Every `too_large` of an upload in one request is its key's outcome. That covers [a builder that is too small](too-small-reads-as-unknown.md) too, and no new limit can forget a mark.

## Cost

After any 413, a mended file needs a new key. Under the old one it gets 422, as the docs say of another file.

## Test

`HandEditsTest.fileThatWasRefusedForTheWidthOfItsRowsEditsStaysRefusedUnderItsKey`, which failed before the fix. The tester's script passes.
