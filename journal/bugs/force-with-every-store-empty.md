# A store whose disks were all lost could not be forced

Names: full-1
State: fixed

## Who found it

A tester, which is a model, named the lead. Another model showed it on a cluster and fixed it.

## How it showed

With all three store folders emptied, `cluster force --store` succeeded, and every node still refused: "The store lacks the tables that the pointer nodes' map names".

## Cause

With no mark left, the store went through `Adoption`, which knew nothing of forced folders.

## Fix

A forced folder waives the check that the store holds the map's tables. The check for objects that the map never wrote stays.

## Cost

None.

## Test

`InquestTest.emptyStoreGoesToAMapWithTablesOnceAFolderIsForced`.
