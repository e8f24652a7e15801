# Many kinds of work at once ended a builder

Names: memory-1
State: fixed

## Who found it

A model added up the bounds. Another model showed it with a script, and fixed it.

## How it showed

Eight tenants sent nightly files, whole files, small ones, Parquet, merges, dry runs, purges, pages and exports at once, 23 requests in all. A builder of 512 MB ended within 10 s, with 374 MB in use: the collector needs the rest.

## Cause

Each kind had a bound of its own, and together they came to over twice the heap. Some were not kept either:

- A step that needed the whole workspace was counted as half, and a partition of a rebase as half of what it held.
- Parquet pages had a quarter of the heap, and so had text. The sorters of differences and merges, the row files of folds and purges, reordered parts and the cleaner's segments were outside the workspace.
- A row file that waited for the store was counted nowhere, and one that was being saved was held twice.

## Fix

All of those but text are in the workspace now, at their real size. A step that needs more than half is counted whole, and one that needs more than all runs alone. A merge that can't keep its rows in a sixty-fourth of the heap
sorts them through the store, so that it never holds the workspace for long. Text has a sixteenth of the heap, and the outbox an eighth, with all that waits. The cleaner holds two copies of a segment, where it held three.
A builder has a thread that unpacks row files for each 256 MB of heap, where it had one for each 128.

Heavy steps can wait for copies or for the store, and those of two tenants could hold all of the workspace meanwhile. So light steps, and those that edits wait for, have a reserve of another quarter.

Putting all of it on the budget of requests was not built: uploads that wait would hold the room that they wait for. Nor was a gate on the collector's own figures, which lag.

## Cost

On a small heap, heavy steps run nearly one at a time, and one tenant's can wait for another's. Uploads that run at once there save smaller row files. A fold no longer reads ahead while it saves. Not timed.

## Test

`LeasesTest`, and in `BoundedUploadsTest`, `smallUploadPassesHeavyWorkThatHoldsTheWorkspace` and `cleanerJoinsPacksWithinTheWorkspace`. Only the script shows the sum: it passed twice after the fix. With 23 requests at once on an overloaded machine, the slowest took 70 s. Three times as many requests ended nothing either.
Three tests there filled the workspace by asking for too much, and now take its leases. The simulation lets a task end with `TooWideException`.
