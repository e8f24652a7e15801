# Going on after a forced start

A model designed and built this, and wrote this page.

## The problem

A forced start takes the map back, while the store and the running nodes stay where they were. [Runs that the older map names were deleted](bugs/forced-start-damages-a-busy-table.md),
[floors and feeds kept lost versions](bugs/lost-version-outlasts-a-forced-start.md), and [revocations were lost](bugs/forced-start-loses-a-revocation.md).

## Versions

| Option | |
|---|---|
| Each floor, feed and client goes back at a forced era | Every new memory of a version would need its own cure, and released clients have none |
| **A builder makes every table jump** | Chosen. Nothing has to go back. It costs a commit for each table |

## Runs

| Option | |
|---|---|
| Keep replaced runs for as long as the history | It gives up what [remnants](history-bytes.md) save, on every day without a forced start |
| Copies and committers look for a remnant when a run is missing | A quiet table would lose the remnant's successor to the cleaner a day later |
| **The same builder rebuilds each run that has a remnant** | Chosen. It also rebuilds one that is still there, since the history would go by its old remnant |

The forced map has a record that says that visits are due. It is a `Hold` with a fixed name, so no format changes, and a builder of 0.4.0 takes it for a backup's and lets it lapse.
For this release it never lapses, and stops only the condemning of objects. So a full store can still be cleaned of what was condemned before.
While it stands, a table that lacks only runs gives 503. `table_damaged` would advise the user to overwrite the edits.

A drop or a new file gets that 503 too while a run of the table has a remnant, since [the version that it keeps would lack that run](bugs/gaps-in-the-fixes-of-forced-starts.md).

## Tokens

| Option | |
|---|---|
| Running nodes tell of the revocations that they have seen | None can prove that it has seen all |
| Each revocation leaves a mark in the store | It takes a level, and the disks that a forced start lacks may be the ones with the mark |
| **Suspend all, as a recovery does** | Chosen. The operator is present, and knows what was revoked |

## Older disks

The cleaner waits for the voters' disks, but can't wait for [a copy of one](bugs/restored-pointer-disk-names-deleted-files.md). Another model added this.

| Option | |
|---|---|
| Keep the files for any disk | A purge must erase them |
| Save only the heads of the tables whose files go | It is smaller. But a head must agree with its placement, its tenant, its erasure, the horizon and the level, and a shared segment serves thousands of tables. Each of those would need an argument of its own |
| Find each table's latest snapshot in the store | The store can't tell which were committed |
| **Save the whole map before a deletion** | Chosen. It is what a disk that stopped at that revision would hold, and a start from such a disk was already right |

The cleaner passes a barrier between the put and the deletion. So the old group still worked when the copy was whole, and a forced start, which looks later, finds it.
The wait for the voters stays. It is all that level 6 has, and it helps where the store's disks are lost with the pointer nodes'.

## Tests

The simulation's pointer store can now go on from an earlier map, by the same `ForcedStart.mapAfter` as a real node. `OlderMapTest` does that among running nodes.
