# A damaged pack that had been folded stayed for good

Names: check-all-1
State: fixed

## Who found it

The project's checker, which a model ran. A model fixed it.

## How it showed

`bin/check-all`, seed 107, broke `RECOVERY`: after damage to one store node and a kill of all, the other two never became safe to stop. A copy of that cluster, started again, showed the same.

## Cause

One node had a corrupt pack that the others had deleted after its fold. Damage to its mark of deletion is the likely reason. No peer could mend it, and each fold of its claim failed on reading it, so it was never deleted. By the code that also keeps erasures pending.

## Fix

A pack of which no node has a sound copy is deleted if its claim has a segment.

## Cost

None.

## Test

`ErasedBytesTest.foldedPackThatComesBackDamagedIsDeleted`, which failed before the fix.
