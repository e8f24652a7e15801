# Three store folders that lack only their last second are taken

Names: three-stores-lose-their-last-second
State: open

## Who found it

A model, as the remainder of its fix of [three old stores](three-old-stores.md).

## How it shows

Three store nodes end within about a second of the first write after their snapshots, and all get those snapshots back. None refuses, and the tables that were written in that second answer `table_damaged`.

## Cause

A folder's stamp follows its objects by up to a second, so the map has no later one.

## Why it stays

Such a folder is byte for byte one whose last files are lost, and then the other tables must go on being served. A stamp before each put would add a sync and a swap to every edit. A look at the newest pointers' files would stop a whole cluster for one lost file.

## Test

`EmptyStoresTest.storeIsRefusedWhenThreeDisksLackOnlyWhatCameAfterTheirLastStamps`, which is expected to fail.
