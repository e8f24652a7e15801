# A client that was told that a table is missing took no stale rows as its first of the new table

Names: remade-table-first-read-from-a-stale-copy
State: open where only a tenant's local list said so, in the two cases below. The rest is fixed, from level 7

## Who found it

A model, while it fixed try-client-1. Another model fixed it.

## How it showed

A client got `table_not_found`. Another made the table. The first neither read, wrote nor followed it until the pointer service had been down for over 5 s. Its lookups of that table then failed until the outage ended, though the copies had the rows. A client that had met over 100,000 missing names did the same for every table that it had yet to read.

## Cause

Stale rows may be from before the drop. `table_not_found` had no version, so the client couldn't tell.

## Fix

`table_not_found` has `dropped_at`: the version of the drop, or 0 if there has never been such a table. Rows above it count at once, stale or not. For 0 the client keeps nothing, so names in events no longer fill `Denials`.

Clients of 0.4.0 read all its forms. Over HTTP it is one more field, and in an error's line it goes before `stale=`, which they expect last. In `BATCH`, 0 is a bit that they ignore for that kind, and any other version comes as an error's line.

A tenant's list gives no version. So the client asks for one with `GET T` as soon as a table that a list lacked appears in it.

Having a stale copy say when it was last current was weighed too. That is known only to within a barrier's half second, so it would have left every table that was made just before an outage.

## What is open

A denial without a version is treated as before, since taking the rows would bring back client4-5. At level 7 only lists give those, and two cases remain.

- The outage begins before the table's `GET T` is answered, or that one request fails, and the table isn't followed.
- Lists have denied over 100,000 names, which puts every unread table in doubt.

The cure is the versions of a tenant's dropped tables in its list, which changes a frame of `FOLLOW`. It was not tried.

## Test

`OutageTest.tableThatWasMadeAgainAnswersThoughItsFirstLookupFindsOnlyStaleCopies` was expected to fail. `DropsTest` has both sides of the drop's version, and the simulation's `Readers` checks each `dropped_at` against the model.
`DropsTest.manyNamesThatListsLackPutNoOtherTableInDoubt` is expected to fail.

## Cost

A field in `Whereabouts` from level 7, and 8 bytes for each absent name that a node remembers. In `BATCH`, a dropped table's answer is a line of text in place of one byte. A client keeps a record for each dropped table that it asks for.
A reader in a tenant that was made again can tell that the former one had a table of some name.

## After its testing

A tester, which is a model, showed that `dropped_at` let lost rows through (try-page-1). A forced start had lost a table's making, so a current node gave 0, and a copy that was cut off then gave version 1 to the same client.
Nodes now leave `dropped_at` out while the table's version is below the jump of the last recovery or forced start. The client then refuses stale rows, as at level 6. So the first bug is also open in such a cluster, for names that have had no version since.
A refused upload no longer has the field either. `AbsentTablesTest.answerHasNoVersionThatLostOnesMayHaveFollowed` shows the fix.
