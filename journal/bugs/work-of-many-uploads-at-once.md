# Steps that were bounded for one upload ended a builder

Names: the gap in rebase-of-wide-rows; the suspected sorts (FileBuilder.keyed, SmallFiles)
State: fixed

## Who found it

A model, by reading and with a throwaway script. A model fixed it.

## How it showed

48 dry runs at once, of a 3 KB file over tables with 300 patched rows of 100 KB, ended a builder of 512 MB. So did one upload of 700 MB whose last third had changed.
So did 32 restores of tables with 30 MB of edits, 30 purges of tables of 45 MB, and one dry run of a 6 KB merge that named 900 rows of 500 KB.
Many small sorts at once did not: 300 Parquet files of 8 KB, 200 sparse JSON Lines files, and four files of 4 million short rows got 200 or 429.

## Cause

Each step limited its own parallelism, and nothing the sum. A rebase had up to 15 partitions in hand, and the copying of repeated rows 16 row files of 32 MiB.
Restores and purges had no limit but their slots. A merge's dry run held all the old rows of a partition that was sized by the new ones.
A difference could take a quarter of the heap, and held that several times. Rows that were held back left the outbox's count before they were sorted.

## Fix

A node has one `Workspace` of twice `cache_megabytes`. Each partition of a rebase, sort, difference, merge, choice among duplicates, remnant, and each row file that is read whole waits for room there, and holds it until its output is saved.
Purges take turns by size, and a merge's dry run saves its old rows every 16 MiB. A sort writes its file directly, and a difference has at most an eighth of the heap. The request budget was not used: uploads that wait would hold the very room that they wait for.

## Cost

On a small heap these steps run fewer at a time. A file whose changes are between an eighth and a quarter of the heap is stored whole. A small file with duplicates is sorted twice. Not timed.

## Test

`BoundedUploadsTest.rebaseAndSortWaitForRoomInTheBuildersWorkspaceAndOtherTenantsDoNot`, `committersLastRoundWaitsForRoomInItsWorkspace`, `restoresAndPurgesTakeTurnsForTheirMemory` and `dryRunOfASmallMergeSavesTheWideRowsThatItNamesInParts`. Only the script showed the heap, before and after.
