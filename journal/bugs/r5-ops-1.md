# A recovered cluster's first start took three empty store folders for the real ones

Names: r5-ops-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A backup was recovered into five store nodes on separate machines. At the first start, three of their volumes weren't mounted. Every node became ready, some tables were damaged, and uploads were confirmed. With the volumes back and one forced, those uploads were damaged instead.

## Cause

A recovery leaves the store without a mark, and the map names no folder. So the start looked like a new cluster's, at which empty folders are right. `Adoption` was content with one snapshot that could be read. The search for all files that [r2-vlate-1](r2-vlate-1.md) brought ran only for an earlier release's folders.

## Fix

That search now runs whenever the map has tables but names no folder, and no folder is settled or forced (`Inheritance.isInDoubt`). The start is refused before anything is marked, so the volumes can simply be mounted.

## Cost

The first start after a recovery into store nodes reads two small files of each table, and a byte of each other file. That was not timed for many tables.

## Test

`EmptyStoresTest.emptyFoldersAreRefusedAtTheFirstStartAfterARecovery`. Without the fix it fails whenever the one real folder has the snapshot, which is three times in four.
