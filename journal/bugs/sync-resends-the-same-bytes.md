# `almanac sync` committed the same bytes again, over an undo and later merges

Names: connect-3, contracts-5, contracts-4
State: open

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A file that got another `ETag` or time was committed again. The opposite happened too: a file that was put back with its old time was called unchanged.

## Cause

Validators stood for the content. And `If-Modified-Since` gets 304 for any earlier time.

## Fix

Only the digest of the bytes tells a change, at any address, so a renewed signature sends nothing either. A bucket's tag now holds that digest too. Validators only save a reading, and hold only for the address that a redirect led to. `If-Modified-Since` is no longer sent: the reply's headers are compared, and its body is dropped.

Tags of 0.3.0-preview still match. Its tag for a bucket has no digest, so objects that are written again with the same bytes are sent once more, the first time after the upgrade.

Names that sort in another order still make a version: see r1-vsync-4. This fix also brought r1-vsync-1.

## Cost

A prefix's files are read twice. A new process reads a touched source again, since only a version could store its new validators.

## Test

`SyncWritersTest`: `sameBytesUnderOtherNamesTagsTimesOrAddressesMakeNoVersion`, `fileThatIsPutBackWithItsOldTimeIsLoaded` and `tagsOfTheLastReleaseStillMatch`.
