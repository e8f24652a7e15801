# After an upgrade, the keyed rerun of a folder with one file was refused

Names: r2-vsync-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

The first run had committed under 0.3.0-preview. The rerun got `idempotency_key_reused`, and the advice to use a new key. The fix of r1-vsync-3 brought this.

## Cause

The key was bound to one request, and the folder now goes in parts.

## Fix

If the key can't open an upload in parts, the file goes in one request, which gets its outcome.

## Cost

One more request for such a folder.

## Test

`RerunTest.aFolderGetsTheOutcomeOfAKeyUnderWhichItsOnlyFileWentInOneRequest`. It failed with the fix taken out.
