# Small tables and long headers filled the heap, and ended a node at every start

Names: siblings-5, guards-5
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

About 960 tables of 205 KiB, or 240 empty ones with 500 names of 1 KiB, ended a serving node with 256 MB, and again at its restart. The long headers also ended a committer.

## Cause

A copy kept each file under 256 KiB, and its decoded base, on the heap, outside any bound. So did all files past 30,000 mappings. A start read 3,000 copies ahead whatever their size. The committer took each idle writer for 3,000 bytes.

## Fix

Copies may hold `cache_megabytes` on the heap. Beyond that, files and bases go into the slots of one nameless file, which takes one mapping for each 256 MiB. A slot is zeroed and used again only when the collector finds it unreachable, so no lookup can read a reused one. A spilled base is checked and decoded on demand, and held weakly. A start reads ahead only copies of a few KiB, and the number of other first loads follows the cache's size. The committer weighs each writer's base.

Two ways were dropped unbuilt: a mapping for each file runs into the kernel's limit, and leaving copies unloaded would refuse tables that are within the limits.

## Cost

Past the share, small tables are read through the page cache, perhaps with a wait for the disk on the event loop, and a base is decoded again after a collection. The file doesn't shrink until a restart. Tables over 4 KiB load one to a task at a start. None of this was timed. Each copy still has a few KiB of objects on the heap, and loads of copies that already answer have no common bound.

## Tests

`CrowdedHeapTest` and `CopyFolderTest.spilledFilesKeepTheirBytesInOneMappingWhileOthersComeAndGo`. They use the new port, so they were not run on the old code. Only the scripts show the heap itself, and the committer's.
