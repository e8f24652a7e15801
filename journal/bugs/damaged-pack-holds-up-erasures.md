# A pack with no sound replica keeps erasures pending

Names: full-4
State: open

## Who found it

A tester, which is a model, named the lead. Another model showed it on a cluster.

## How it showed

With one store node, one byte of a pack was changed, and its table's tenant deleted. The purge of another table stayed pending, and its value stayed in the store. The store node has to restart first, or it reads the pack from memory.

## Cause

A claim's packs are joined only if all can be read, and an erasure ends only once every earlier claim is joined and rewritten. Whose shares a damaged pack or segment holds is written in that object.

## Fix of a part

A third model made the sound packs erasable. They are now joined with a gap for the damaged one, which stays, and is read from there if its errors pass. So only what lies in the damaged object itself is left.

That segment gets a name that no other put has. Under the usual one, it could take the place of a whole segment by another cleaner, which has then deleted the packs.

## What stays open

Every erasure from that claim on stays pending, which is true: the object may hold the rows. These ways out were weighed, and each gives up something worse.

| Way | Why not |
|---|---|
| Count the erasure as done | A wrong answer |
| Delete the object once no current snapshot names it | Other tables' histories may have sound files in it, and a read error may still pass |
| Save its sound blocks, and delete it | A share's owner is in its trailer, and trailers are found from the end. Behind a bad block they can only be guessed among users' bytes, and one that is lost leaves a share that can be neither kept nor zeroed |
| Prove that the purged table has no share in it | Nothing but the object records whose shares it has |

It waits until no table names the claim and the history has passed it, as read from the code.

## Cost

A pack that is mended after its claim was joined stays an object of its own.

## Tests

`ErasedBytesTest.soundPacksAreErasedBesideOneThatCannotBeRead` failed before the fix. `TrueStatusTest.erasureEndsThoughAnotherTablesOnlyPackIsDamaged` is expected to fail.
