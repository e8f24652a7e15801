# A tenant could take room that no quota counted

Names: room-outside-quotas, dropped-pointers-fill-nodes
State: open. It is fixed from level 7 but for the records of uploads and refused requests, and aborted builds

## Who found it

The project's own records had it. An independent tester, which is a model, saw one case. Another model fixed it.

## How it showed

With `tables=1` and `storage_bytes=1000000`, five rounds of upload and drop, and then five restores, left five tables and 2.75 MB. By the code, nothing bounded the files of dropped tables, large files behind small ones, files that merges had rewritten,
the trail of merges, the parts of open uploads, or the pointers of dropped tables.

## Cause

Use was the present tables and the history of their edits, and nothing else.

## Fix

All but the trail is kept for the way back, and to count all of it would break three promises: that a drop frees room, that a nightly file works at the limit, and that an abandoned upload stops no other.
To refuse restores would break a fourth. So each kind but rewritten files is free up to three times the quota, and counts beyond that. A tenant may have 10,000 more dropped names than tables. `docs/run/quotas.md` has the table.

A tenant can therefore still hold several times its quota, and restores can make that much live, after which its uploads are refused. What changed is that there is a bound.

## Merges and dry runs

Up to 0.4.0 the trail of merges, rewritten files and the lists of dry runs counted toward no quota. Counting them in `storage_bytes` refused nightly files (`r1-vback-1`, `r1-vback-2`), and was undone.

A third model built a milder count: both as earlier files, free up to three times the quota. In the simulation, a tenant had two tables that filled two thirds of its quota. After 24 merges that changed every row of one but not its size, the other's nightly file got 507. It was not landed.

Any bound by the quota has that fault. The manual lets a table take any number of merges that don't grow it, and keeps each of their versions for the history's length, so their bytes grow with their number. A fix must refuse some uploads, or end some history early. That is a change of the promises.

A fourth model made that change, and chose to refuse, since a history that ends early is a silent loss. These bytes are now `Leftovers`, with a bound of their own, so they never count in `storage_bytes`.

- Each commit adds to its snapshot what it leaves to the history: the files that its base no longer names, its reports, and the runs of an upload that commits nothing. The count expires with the history, and a purge ends it.
- The trail and the stamps don't expire, so they count as they are, beyond three times their table.
- Past three times the quota, merges and dry runs get 507. Whole files go on to six times, so merges stop no nightly file.
- A merge or a fold doesn't write a file anew whose old form would pass the bound. Without that, the last merge overshot it by a whole file.

To count only the rewritten files that a base lists would have needed no new field. But it misses small tables, which lie in packs, and the rows that a compaction drops.

Two things stay uncounted: the outcome of each request, of about 500 bytes, and the runs of an attempt that is aborted or started over while it is built.

## Added columns

Release 0.4.0-preview added a column without asking the quota, and a fold or a purge then wrote a byte for it into each row. With 50 added columns, a purge took a table of 5,000 rows from 78,430 bytes to 346,260.
A model fixed that: the byte counts from the moment that the column is added, which can get 507 again, as in 0.3.0. Nothing new is stored, so a node of the preview just doesn't count it.

- To refuse the fold instead would have left the purge, which must always go on.
- To charge only keyed files was a wrong guess. The figures above are of row files.
- No record says whether a file has been padded, so a padded one counts those bytes twice until the next new file. An exact count would need a new field, and so a new level.
- A wider row also has a longer header. In the test, the purged table was 5 to 10% larger than what had been counted.

## Cost

A tenant near its quota can no longer merge without end. The count is a new field of the snapshot, of about 20 bytes, and of the message that closes an upload. Uploads that run at once may pass the bound.

A base lists the size of each earlier file, in its format 5. Files that an earlier release replaced count as nothing until they expire. The limits on dropped tables and open parts are checked before a commit, so requests that run at once may pass them by a little.
A tenant that uses new names for good must in the end reuse some, or have `tables` raised. To delete such a pointer would give a name's versions out twice.

## Test

In `HardQuotasTest`, one for each kind but rewritten files, which `BaseTest` sorts, and `nightlyFilesThatFillTheQuotaGoOn` as a guard.

The three expected failures were changed:

- `trailOfMergesCountsUntilTheNextFile` wanted one merge to count in `history_bytes`, which `mergesThatChangeNoSizeLeaveRoomForNightlyFiles` forbids. `recordOfMergesIsBoundedThoughItOutlastsTheHistory` replaces it.
- `filesThatMergesHaveWrittenAnewAreRefusedOrCounted` now waits for a round of the cleaner. The row files as they were sent, which go then, put a single merge over its limit.
- `listsOfDryRunsAreRefusedOrCounted` now measures the runs that uploads own. The outcomes of its 19 requests alone were over its limit, even where they were refused.

Their limits are the same. `mergesThatChangeNoSizeLeaveRoomForNightlyFiles` is unchanged, and stays within the least bound of 12 MiB. `runsOfDryRunsOfMergesAreBounded` and `mergesThatHaveLeftTooMuchStopNoNightlyFileAndGoOnAfterAPurgeOrTheHistory` are new.

## After its testing

A tester, which is a model, showed that the fix counted each replace of a small table as a leftover (try-backups-2). With a quota of 4 MB, the 577th replace of a table of 44 KB in a day got 507. `Leftovers.displaced` exempted only files that are objects of their own, and a small table's lies in a pack.

Another model had a replace count nothing that it displaces, as the manual promises. To exempt only packed data files would have left the same refusal for a table with differences or many edits.
So those bytes are unbounded again, as in 0.4.0. They can't be deleted early, since they share their objects with other tables' history, and any bound on them refuses a sync that runs often enough.
`frequentReplacesOfASmallTableStopNoUpload` failed without the fix, and `earlierFilesOfASmallTableTakeOnlyAFewTimesTheQuota` is an expected failure.

That model also tightened the three changed tests.

- `recordOfMergesIsBoundedThoughItOutlastsTheHistory` checks again that files end the count. The next one lets merges go on, and one after the stamps' time brings it to zero.
- `filesThatMergesHaveWrittenAnewAreRefusedOrCounted` checks a bound after each merge too. That is twice the final one, since the rows are also there as they were sent.
- `listsOfDryRunsAreRefusedOrCounted` checks that its measure finds the lists. Its first measure, which has the outcomes too, is back as the expected failure `outcomesOfDryRunsAreRefusedOrCountedToo`.

The last two also require that some requests pass, and that the quota refuses the others.

## Small files and dry runs

A later model bounded the files that replaces leave, with no refusal. A snapshot counts the packed files and the differences that its replaces have displaced. Once a tenant has its quota's worth, its files are stored whole as objects of their own, which go when three later ones have come.
That takes the long way for a small file, and a full upload's room for a large one. A rule by the time between two replaces needed no new field, but would have slowed every burst of replaces.

A dry run's outcome now counts as a leftover, and a dry run past the bound is refused before it is opened, so it leaves nothing.

`storeKeepsOnlyAFewOfASmallTablesEarlierFiles` and `differencesOfFrequentReplacesStopOnceTheyPassTheQuota` fail without that. The expected failure for dry runs passes as `listsAndOutcomesOfDryRunsAreRefusedOrCounted`, and its narrower stand-in is gone.

`earlierFilesOfASmallTableTakeOnlyAFewTimesTheQuota` still fails, with 514 KB against 100. Nearly all of that is the commits' own records in packs, about 8 KB for each upload. A refused upload leaves as much: `outcomesOfRefusedRequestsTakeOnlyAFewTimesTheQuota` is a new expected failure.
To bound those takes a refusal of frequent syncs, which the manual rules out, or smaller records. Neither was built.
