# JSON Lines with many similar names were refused as not JSON

Names: the JSON Lines case of backup-3; the suspected long names in nested JSON
State: fixed

## Who found it

A model, by reading after an independent tester's find in the backups. A model fixed it.

## How it showed

720 nested names that differ only in the order of their parts got "the line is cut short or is not JSON".

## Cause

Jackson gives up when many names share a hash, and one factory remembered the names of all tenants' files.

## Fix

It no longer gives up, and each chunk has a table of names of its own. The report of no reply in 200 s with long distinct names was not replayed.

## Cost

A new table for each chunk. Not measured.

## Test

`JsonLinesTest.nestedNamesThatHashAlikeAreRead`, which failed before the fix.
