# A client that had not read a table was told of its drop, and then found its rows

Names: try-client-3
State: fixed

## Who found it

A model, as a tester of the fix of client4-5.

## How it showed

One copy had missed a drop. A client's first lookup of the table got `table_not_found` from another copy, and its next ones got the dropped row as fresh.

## Cause

The client noted a denial only for a table of which it had seen a version, since events may hold any number of other names.

## Fix

`Denials` keeps the time of the last denial by the hash of the name, also for one that a tenant's local list gave. A table's record takes it over with its first rows. Past 100,000 hashes, one time stands for all names. A collision or that overflow can only make the client ask for more proof.

## Test

`DropsTest.clientThatNeverReadATableFindsNoRowFromBeforeItsDrop` and `namesThatAreForgottenToSaveMemoryStillCountAsDropped`.

## Cost

Up to about 8 MB for each client, and a short lock for each `table_not_found` from a node. A table that appears within 6 s of a denial costs one `GET T`. It widened [a refusal in outages](remade-table-first-read-from-a-stale-copy.md), whose fix leaves `Denials` only the answers that have no version.
