# A bad sector under a file that is written in part failed every write

Names: ops2-2, bad-sector-under-a-partial-write
State: open for a store node with no sound peer, where some erased bytes stay. The rest is fixed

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

Erased bytes still stayed in the bad sector, and behind a header that lay in it. Another model had such logs go as a whole:

- A log whose wiping fails is closed, its live objects are moved, and it is deleted.
- So is one with a sector that was bad at the start, though that may hide saved records. The node first rereads it for 10 minutes. It must have caught up with its peers, and each of its objects must have another holder that reports no damage at all.

## What is open

A sole store node, or one whose peers all have damage too, keeps a log that hides records. Behind an unreadable header a deleted object looks like a saved one, whose only replica may yet be read again.
A second mark at a record's end would tell those that were deleted before the start. It would not help with a table that is purged afterwards, since no listing shows its object. No fix is known for that.

## Cost

None in normal work. A hidden object that no peer has, which takes two more faults, is given up after 10 minutes.

## Test

`NodeFolderTest`, `WitnessTest`, `CopyDiskTest`, `HiddenRecordsTest.deletedObjectLeavesTheDiskThoughItsHeaderIsHidden`, and in `LogFailureTest`, `badSectorKeepsOnlyWhatIsInItFromBeingWiped` and `hiddenRecordsAreGivenUpOnlyAfterLongAndOnceThePeersHaveSuppliedThem`.
`LogFailureTest.deletedContentIsWipedBehindAHeaderInABadSector` has no peer, and is expected to fail.
