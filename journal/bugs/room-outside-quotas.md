# A tenant could take room that no quota counted

Names: room-outside-quotas, dropped-pointers-fill-nodes
State: open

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

## What is open

The trail of merges and rewritten files count toward no quota. Counting them refused uploads that the manual allows (`r1-vback-1`, `r1-vback-2`), and was undone. The rest, `dropped-pointers-fill-nodes` too, is fixed.

A third model built a milder count: both as earlier files, free up to three times the quota. In the simulation, a tenant had two tables that filled two thirds of its quota. After 24 merges that changed every row of one but not its size, the other's nightly file got 507. It was not landed.

Any bound by the quota has that fault. The manual lets a table take any number of merges that don't grow it, and keeps each of their versions for the history's length, so their bytes grow with their number. A fix must refuse some uploads, or end some history early. That is a change of the promises.

The two tests show the same conflict. `trailOfMergesCountsUntilTheNextFile` wants one merge to count, and `mergesThatChangeNoSizeLeaveRoomForNightlyFiles` wants nine not to. Whoever changes the promises must replace one of them.

## Added columns

Release 0.4.0-preview added a column without asking the quota, and a fold or a purge then wrote a byte for it into each row. With 50 added columns, a purge took a table of 5,000 rows from 78,430 bytes to 346,260.
A model fixed that: the byte counts from the moment that the column is added, which can get 507 again, as in 0.3.0. Nothing new is stored, so a node of the preview just doesn't count it.

- To refuse the fold instead would have left the purge, which must always go on.
- To charge only keyed files was a wrong guess. The figures above are of row files.
- No record says whether a file has been padded, so a padded one counts those bytes twice until the next new file. An exact count would need a new field, and so a new level.
- A wider row also has a longer header. In the test, the purged table was 5 to 10% larger than what had been counted.

## Cost

A base lists the size of each earlier file, in its format 5. Files that an earlier release replaced count as nothing until they expire. The limits on dropped tables and open parts are checked before a commit, so requests that run at once may pass them by a little.
A tenant that uses new names for good must in the end reuse some, or have `tables` raised. To delete such a pointer would give a name's versions out twice.

## Test

In `HardQuotasTest`, one for each kind but rewritten files, which `BaseTest` sorts, and `nightlyFilesThatFillTheQuotaGoOn` as a guard. `trailOfMergesCountsUntilTheNextFile`, `filesThatMergesHaveWrittenAnewAreRefusedOrCounted` and `listsOfDryRunsAreRefusedOrCounted` are expected failures.
