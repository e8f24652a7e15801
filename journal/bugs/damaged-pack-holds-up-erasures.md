# A pack with no sound replica keeps erasures pending

Names: full-4
State: open

## Who found it

A tester, which is a model, named the lead. Another model showed it on a cluster.

## How it showed

With one store node, one byte of a pack was changed, and its table's tenant deleted. The purge of another table stayed pending, and its value stayed in the store. The store node has to restart first, or it reads the pack from memory.

## Cause

A claim's packs are joined only if all can be read, and an erasure ends only once every earlier claim is joined and rewritten. Whose shares a damaged pack or segment holds is written in that object.

## Fix

None. To count the erasure as done would be a wrong answer, since the object may hold the rows. To delete the object would lose other tables' sound files in it, and a read error may still pass. A fix needs the store to give out an object's sound blocks, and the cleaner to prove that no table or history names the rest. That was not tried, for lack of time.

## Cost

The erasure waits until no table names the claim and the history has passed it, as read from the code.

## Test

`TrueStatusTest.erasureEndsThoughAnotherTablesOnlyPackIsDamaged`, expected to fail.
