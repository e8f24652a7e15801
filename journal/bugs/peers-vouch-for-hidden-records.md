# Peers vouched for the absence of records that a passing read error hid

Names: try23-1
State: fixed

## Who found it

A tester, a model, that tried to break the fix of [read errors at a start](read-errors-at-a-start.md). Another model fixed it.

## How it showed

An upload was saved on store-1 and store-2 while store-3 was down. All nodes were killed, store-2 lost its disk, and at the start one sector of store-1's log gave EIO. After 14 s the export got `table_damaged`, which advises a drop or an overwrite. Every store was `safe_to_stop`, store-1 too, which had the only replica.

## Cause

A node with `HiddenRecords` withheld only its own word. It showed its arrivals as complete, so its peers took themselves for reconciled.

## Fix

A page of arrivals says whether it is partial. A pass that ends on such a page makes the follower ready, but it goes on reconciling until one ends on a complete page. Meanwhile it vouches for no absence and no listing, reports an endless repair lag, and doesn't settle its folder. A partial page never shortens the repair lag, so a leaving node with hidden records holds up the change too.

The status has `hides_records` and `unsure_of`. A store with either stands in for no other, for `safe_to_stop` or for a zone's `safe_to_lose`.

A peer that reconciled before the doubt began has lost nothing since, and still vouches. Naming the node in `cut_off_from` was dropped: `cluster remove` would call a leaver silent, and offer `--lost`.

## Cost

One byte more in a page, within protocol 3. If two stores start while the third hides records, as in a cold start, listings and "no such object" are `unavailable` for up to a minute, even if both are whole: neither can know that. The cleaner waits, as do reads that need a listing to find a segment that a purge has rewritten. Puts and other reads go on. A rolling restart or a change of the stores waits out that minute too.

## Test

`HiddenRecordsTest`: three cases fail without the fix, and `peersVouchAgainOnceTheSectorCountsAsDamaged` guards against an endless wait. `StandInsTest.storeThatHidesRecordsStandsInForNoOther` and `noStoreIsSafeToStopWhileHiddenRecordsMayBeTheOnlyReplicas` fail without it too. The tester's script now gets 503 during the error, and the whole export after it.
