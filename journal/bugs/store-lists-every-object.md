# A store node's list of objects had no bound

Names: suspected (the insides of the store)
State: fixed

## Who found it

A model, by reading and by measuring. The same model fixed it.

## How it showed

With the only builder stopped, each commit of edits stayed an object of its own: 330 more a second on an overloaded machine, at about 400 bytes of the store node's heap each.
So one of 256 MB would end after about 20 minutes, and at each start after that. That was worked out, and the crash was not run at that size.

## Cause

Only the disk limited a store node. Packs are joined by the cleaner, which runs on a builder.

## Fix

The list has a third of the heap. Near that the node turns uploads away, and at it refuses prompt puts, as with a full disk. Bulk puts go on, so that the cleaner can always save a segment and delete its packs.

## Cost

A new limit of about 220,000 objects for 256 MB, where about twice as many might have fitted. The reply is 507, and has one message for both causes, since only its status crosses between nodes.

## Test

`DiskSpaceTest`. On a cluster whose store node had 112 MB, edits got 507 at about 94,000 objects, and went on once the builder was started again.
