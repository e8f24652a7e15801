# After a power cut, a copy kept an old index under a new name

Names: syncs-1
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A serving node lost power soon after an upload. It came back ready, and 10 to 70% of the keys got 503 for good.

## Cause

A new local file is written over a trashed one, with no sync. The rename survived and the bytes did not. The file's only check was its own CRC, which the old bytes pass.

## Fix

Every file that a node makes for itself, an index or an unpacked row file, ends with a check of its name, inside the CRC. Files without it are made again, which heals the stale ones. This also closes the suspected case of a stale index that hides an upload's duplicate keys, which was read and not run. A first try folded the name into the CRC, and failed every sound file, since the verifier also compares the stored trailer.

## Cost

Four bytes in each local file. At its first start after the upgrade, a node fetches and indexes its tables of over 32 MiB again.

## Tests

`CopyFolderTest.madeFileThatAPowerCutLeftUnderAnotherNameIsNotTrusted` and `madeFileWhoseCheckLeavesOutItsNameIsNotTrusted`, which failed before the fix. `FrozenFormatsTest` now requires that the earlier build's made files are made again, and all others used as they are.
