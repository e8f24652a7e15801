# A column in another letter case was not found

Names: reports4-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

`teams=hosts_row.team` gave no row for a tenant whose column is `Team`. `Enriched.value` gave null, and `HGET` nil.

## Cause

They compared names exactly, unlike everything else.

## Fix

They and `Rows.value` fall back to any letter case. The maps of whole rows keep the table's spelling.

## Cost

Asking for a column that a table lacks is a little slower.

## Test

`EnrichmentTest.columnsAreFoundInAnyLetterCase`, which failed before, and `RedisCommandsTest.fieldsAreFoundInAnyLetterCase`, which was written after the fix.
