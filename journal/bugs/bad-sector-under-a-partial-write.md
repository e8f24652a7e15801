# A bad sector under a file that is written in part failed every write

Names: ops2-2, bad-sector-under-a-partial-write
State: open. The writes are fixed, but some erased bytes stay

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With a bad sector under `pid`, a node exited at every start, and a cold start waited for it.

## Cause

A write of part of a block must first read the block, so it fails for ever. Earlier tests failed only reads.

## Fix

- `pid` and `identity` are written anew if writing over them fails.
- `almanac up` sets aside a `node.log` whose end can't be read.
- A store log's wiper gave up at the first failed write, and so left all later deleted content. It now does all that it can, reports the failure, and keeps the rest for its next round.
- A spare file of a copy or a builder that fails a write is deleted. It went back to the trash, to be used again.

Appends to a store's log and to Ratis's already move to a new file after a failure.

## Cost

None in normal work. What lies in the bad sector itself, or behind a header that does, is still not wiped until its log is deleted, and a log with a sector that was bad at the start is never deleted. That is open, and no fix was tried: behind an unreadable header a deleted object looks like a saved one, which may yet be read again.

## Test

`NodeFolderTest`, `WitnessTest`, `CopyDiskTest` and `LogFailureTest.badSectorKeepsOnlyWhatIsInItFromBeingWiped`. `LogFailureTest.deletedContentIsWipedBehindAHeaderInABadSector` is expected to fail.
