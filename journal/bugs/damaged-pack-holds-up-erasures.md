# A pack with no sound replica keeps erasures pending

Names: damaged-pack-holds-up-erasures, full-4, damaged-pack-without-a-label
State: open for damaged-pack-without-a-label. The rest is fixed

## Who found it

A tester, which is a model, named the lead. Another model showed it on a cluster.

## How it showed

With one store node, one byte of a pack was changed, and its table's tenant deleted. The purge of another table stayed pending, and its value stayed in the store. The store node has to restart first, or it reads the pack from memory.

## Cause

A claim's packs are joined only if all can be read, and an erasure ends only once every earlier claim is joined and rewritten. Whose shares a damaged pack or segment holds is written in that object.

## Fix

A third model made the sound packs erasable. They are now joined with a gap for the damaged one, which stays, and is read from there if its errors pass. So only what lies in the damaged object itself is left.

That segment gets a name that no other put has. Under the usual one, it could take the place of a whole segment by another cleaner, which has then deleted the packs.

A fourth model made the owners known without the object. When a claim ends, its committer saves a copy of all its shares' trailers, `ShareList`. A pack or segment that can't be rewritten now holds up only the erasures that have a share in it, and is deleted once all its shares are purged.

A fifth model had the cleaner delete such an object after half an hour. That lost readable history of other tables (`r1-vback-4`), and was undone.

A sixth model added `Mender`, for [a few bad blocks](r1-vback-3.md). It also had the cleaner make a missing list as it joins the packs, if they leave no gap.

A seventh model let `Mender` work without a list, for objects of which no block at all can be read. The pack of a few small edits is one block, so any damage makes it such an object. It is deleted, which takes no readable byte and leaves no purged one.
The conditions are those for bad blocks: half an hour has passed, and no present or kept version names the claim. Two more stand in for the list, whose reading showed that the store still worked.
The oldest other segment must be readable throughout, and all claims without a list share one limit of 256 KiB.

An eighth model made what is left visible, and gave the choice to the operator: see [the design](../erasure-obstacles.md). The status names the object, and `cluster give-up` says what it costs and has `Mender` go ahead.

## What is open

Until the operator gives it up, the object stays with its purged bytes, and the erasure stays pending, in three cases. A present or kept version needs the unreadable bytes, or over 256 KiB are unreadable, or it is partly readable and its claim has no list.
For as long as an object without a list stays, every later erasure stays pending too. The claim is then an earlier release's, the store was full, or its committer stopped and one of its packs was missing or damaged before they were joined.
To delete the object sooner would end the only hope for saved rows. Two cures were thought through and not built. Store nodes could zero ranges of a replica that they hold for corrupt.
And each pack could have its list put beside it before its swap, which doubles the puts of every round of edits.

| Way | Why not |
|---|---|
| Count the erasure as done | A wrong answer |
| Delete the object at once | Other tables' histories may have sound files in it, and a read error may still pass |
| Save its sound blocks without a list, and delete it | A share's owner is in its trailer, and trailers are found from the end. Behind a bad block they can only be guessed among users' bytes, and one that is lost leaves a share that can be neither kept nor zeroed |
| Search the sound blocks for the purged tables' secret tags | A share whose trailer is in the bad block has no known owner. To zero it may lose readable history, and to keep it may keep purged rows |
| Read only the trailers, by small ranges | It would pass the test, whose damage is one byte. A real bad block nearly always holds a trailer |

## Cost

One more object for each claim, of about 15 bytes for each commit, and one more listing in the cleaner's round. A pack that is mended after its claim was joined stays an object of its own.
Past versions that needed a deleted object stay unreadable, even if its errors would have passed after that half hour.

## Tests

`TrueStatusTest.erasureEndsThoughAnotherTablesOnlyPackIsDamaged`, and in `ErasedBytesTest`, `soundPacksAreErasedBesideOneThatCannotBeRead` and `damagedSegmentHoldsUpOnlyItsOwnTablesAndGoesOnceAllOfThoseArePurged`. All fail without the fix.

On a cluster with one store node, a byte of one tenant's segment was changed. Another tenant's erasure then ended in 114 s, and the first one's in 120 s after its deletion.

`damagedPackWithoutAListGoesOnceNoPresentVersionNeedsIt` and `unreadablePackOfAStoppedCommitterGoesAndCostsNoReadableHistory` fail without the seventh model's change.
`partlyReadablePackWithoutAListKeepsItsSoundBlocksAndTheErasurePending` and `historyWithoutListsOutlastsAnErasureBesideAFailingDisk` fail without its conditions.
On a cluster with one store node, a committer was killed and a byte of one of its packs changed. The build had two minutes in place of the half hour. Two tenants' purged values left the disk within 241 s, both erasures ended, and a third tenant's versions in that claim stayed readable.

`historyOutlastsAnErasureDuringLongReadErrorsOfTheWholeStore` guards other tables' history. `damagedSegmentThatAnotherTableStillNeedsIsNamedAndGoesOnceItIsGivenUp` replaces a test that wanted the bytes gone with nobody asked, which would lose the other table. That an object without a list holds up every later erasure is an expected failure in `TrueStatusTest`.
