# Suspected losses and wrong rows that were not real

Names: suspected (UploadOperations.commitAtOnce, Copies.floors, retries across the upgrade)
State: not real

Testers, which are models, suspected these. A model looked into them.

## A small file that commits at once skips the check of kept files

It keeps none unchecked. It commits at once only while the table's edits are so few that the rebase writes them and their notes anew, and it shares the previous file only after reading that from the store.
On a cluster, the store's small objects were deleted, and the same small file was sent again over a patch. After a restart without copies, the table was whole, with its patch.

## A node remembers answered versions for only 20,000 tables

This was read, and not run. The memory only steers a forwarded lookup towards a copy that is no older than the last one asked. The promise is that each copy moves forward, and that rests on the barrier and the mirror.
A node that has forgotten a table may answer from another copy, with that copy's version and labels, as it does when the first is out of reach. `min_version` doesn't use the memory.

## Across the upgrade, a retried part gets 409 and a retried change of limits applies again

Not from 473963f. On a cluster that was upgraded from it, a part of a committed upload got its 200, a late retry left its correction alone, and a retried change of limits changed nothing.

All three do go wrong across the upgrade from 0.1.0. That release stored no key for either request, so nothing can tell its retry from a new one. The changelog now says to let them end first.

## The rest of the list

These were real, and have their own files: [a stale index](old-index-under-a-new-name.md), [a failed group of a log](failed-and-torn-log-writes.md), [an undo onto a bad block](commits-on-lost-files.md),
[a restarted builder's clock](restarted-clock-settles-early.md), [a deletion before an undo](undo-lets-a-deletion-settle.md), [a killed export](killed-export-in-folder.md), [a proxy's 4xx](proxy-page-read-as-refusal.md) and [the header `,team`](one-column-read-as-title.md).
