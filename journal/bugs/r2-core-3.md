# A hung disk stopped a serving node's whole engine

Names: r2-core-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A disk was frozen, and a table was replaced. Lookups with `min_version` then got no reply, and a revoked token went on reading.

## Cause

An old file was renamed under the monitors of `Trash` and of `Mappings`. Tasks took the first to tell the free room, and the second to begin any load. A task that waits for a monitor lets no other run.

## Fix

`Trash` renames with no lock, which also covers store nodes. A task only counts itself as a user of a file, and the thread that loads it waits for a discard under way. The other monitors of that package were read, and no task takes one that is held over the disk. Tasks still ask the system for the free room, which a local file system answers from memory.

## Cost

None.

## Test

`MappingsTest`, which fails without the fix.
