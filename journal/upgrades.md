# Upgrading loaded clusters

A model that wrote none of the code ran these checks, and wrote this page.

## The problem

The frozen archives are small, and ask only what their writer thought of. No cluster with millions of rows and work under way had been upgraded to 0.3.0.

## What was run

Each earlier release got tables of 200 to 2.5 million rows with all that it could hold: differences, held edits, every kind of key, open uploads in parts, tokens and fresh purges.
All its nodes were killed under edits, just after an upload's commit was accepted. A preview of 0.3.0 then started on those folders.

Every row was compared with a model, and the history with the old release's replies. Several hundred writes were sent again under their idempotency keys. The rows were compared again after undoing
each table's old upload, after a nightly file and a merge, after sharding the largest table, and after a purge and the replacement of a pointer and a store node. A backup of each release was recovered and checked too.

| Release | Tables | Checks | Replies that differed from the old ones |
|---|---|---|---|
| 0.1.0 | 12 | 1,049 | [A retried undo](bugs/undo-of-the-first-release-retried.md), which was a bug. A part that is sent again after its commit, since parts had no outcomes |
| 0.2.0-preview | 22 | 2,139 | As for 0.2.0. A refused file, which had no outcome, got another refusal after the recovery |
| 0.2.0 | 22 | 2,199 | A refusal's reason after a purge, and a patch in `changes` once its version's rows had expired. Both are meant |

No row was lost or wrong. The first run did report missing rows, but its model was wrong: a row that a purge has erased doesn't return when its deletion is cleared.

Two more clusters of 0.2.0, one with TLS and one on SeaweedFS, were killed at rest with a table of 1.5 million rows. Their exports were the same after the upgrade, and after a replace and its undo.

## Old programs

193 of 0.2.0's own tests ran with its client and command line against new nodes. Five failed for changes that the changelog lists, one for the smaller cluster, and one because two tests shared a table.
Its examples and recipes worked, and no public member of its client is gone.

## What was left

A table's record from before the upgrade doesn't name its upload. So that upload can be undone by its id while the history has it, but not for a week, and it doesn't show as `undoable`.
Looking it up would take a walk through each table's history, for something that ends with the table's next file. The changelog says so instead.
