# What earlier fixes and tests left of losses, wrong answers and leaks

Names: force-without-an-end, force-outlives-its-cause, folder-tags, old merges, old edits, undo-leaves-a-settled-edit, r5-client-4, hidden-edit-presumed-agreed, rules changed without a level, usage is off, merge stamps, remote forwarding, erasure-ends-beside-spared-files, follower-deleted-a-lost-fork, r5-vclient-6, simulation's memory
State: open

## Who found it

A model collected these by reading the journal. Another checked them against their records, and ran only those that have a test below. No fix was tried for this page.

## What is left

| Name | What happens | State |
|---|---|---|
| [force-without-an-end](force-without-an-end.md) | A force that is used late in its hour gives up writes that were saved after the command | Open only if the others were out of reach at the command |
| [force-outlives-its-cause](force-outlives-its-cause.md) | A mark that can't be deleted counts again after a restart | Open |
| [folder-tags](folder-tags.md) | After a force, a former store folder that has seen the lost swaps is accepted | Open |
| [Old merges](../testing-of-0.4.0-rules.md) | Two merges that 0.3.0 left open have no order. A replace overwrites 0.3.0's merges uncounted | Open, since 0.3.0 stored neither fact |
| Old edits, [undo-leaves-a-settled-edit](undo-leaves-a-settled-edit.md) | An undo across merges of 0.3.0 may leave an edit ended, and only names its key | Open for a week after the upgrade. No exact fix is possible |
| [r5-client-4](r5-client-4.md) | The sync calls a new file under its old `ETag` unchanged, until `verify_seconds` have passed | Open, and bounded |
| [hidden-edit-presumed-agreed](hidden-edit-presumed-agreed.md), [rules changed without a level](../review-of-0.4.0.md) | Nodes of 0.4.0-preview follow four older rules at the same level, and can lose an edit or miss a clash | Open only while such a node runs |
| [Usage is off](../testing-of-0.4.0-lookups.md) | A planned stop loses its last second's keys, a refused `BATCH` isn't `throttled`, retries count twice, and a removed node takes its counts with it | Open |
| [Merge stamps](../standing-merges.md) | A table that only gets merges keeps a stamp for each key that it ever had, until a replace or a purge | Open |
| [Remote forwarding](../testing-of-0.4.0-zones.md) | A node that restarts in a cut may get a newer version from another remote zone, and then needs that zone for the table | Open |
| [erasure-ends-beside-spared-files](erasure-ends-beside-spared-files.md) | A table that has been unreadable since before an upgrade keeps all erasures pending | Fixed from level 7: `cluster give-up` covers it |
| [follower-deleted-a-lost-fork](follower-deleted-a-lost-fork.md) | The backups of a lost fork keep purged rows until the operator deletes them | Open |
| [r5-vclient-6](r5-vclient-6.md) | `Csv.ofOutput` leaks descriptors on early builds of Java 17 | Open |
| [Simulation's memory](../seeds-of-columns.md) | Seventy seeds fill 2 GB | Not traced to the product or the test |

These have pages and tests of their own, and are open too: [edit-that-repeats-an-odd-file](edit-that-repeats-an-odd-file.md), [r2-vlate-1](r2-vlate-1.md), [old-note-misses-its-clash](old-note-misses-its-clash.md),
[admins-retry-in-the-next-tenant](admins-retry-in-the-next-tenant.md) and [damaged-pack-without-a-label](damaged-pack-holds-up-erasures.md).

These are fixed: [the false "Node stopped"](slow-node-called-stopped.md), [the lent copy](commands-take-silence-for-consent.md), [usage-of-a-former-tenant](usage-of-a-former-tenant.md), [the tokens of 0.3.0's managers](tokens-outlast-their-manager.md) and [the lease of a suspended machine](lease-stands-still-in-suspension.md).

## Test

`PointerChangesTest.forceThatWasNotUsedGivesUpNoWriteThatTheGroupSavedAfterIt` is expected to fail, and shows the first row. follower-deleted-a-lost-fork has one of its own. None shows the table's other rows.
