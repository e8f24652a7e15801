# `almanac sync` committed the same bytes again, over an undo and later merges

Names: connect-3, contracts-5, contracts-4
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A file that got another `ETag` or time was committed again. The opposite happened too: a file that was put back with its old time was called unchanged.

## Cause

Validators stood for the content. And `If-Modified-Since` gets 304 for any earlier time.

## Fix

Only the digest of the bytes tells a change, at any address, so a renewed signature sends nothing either. A bucket's tag now holds that digest too. Validators only save a reading, and hold only for the address that a redirect led to. `If-Modified-Since` is no longer sent: the reply's headers are compared, and its body is dropped.

Tags of 0.3.0-preview still match. Its tag for a bucket has no digest, so the first pass reads the unchanged objects and notes one. If they were written again before that pass, nothing tells what they held, and they are sent once.

The first fix missed names that sort in another order (r1-vsync-4), and brought r1-vsync-1. Both are fixed.

## Cost

A prefix's files are read twice.

## Test

`SyncWritersTest`: `sameBytesUnderOtherNamesTagsTimesOrAddressesMakeNoVersion`, `fileThatIsPutBackWithItsOldTimeIsLoaded` and `tagsOfTheLastReleaseStillMatch`. Each failed with its part of the fix taken out.
