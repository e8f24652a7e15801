# A lookup of absent keys was refused as too large

Names: misses-counted-as-rows
State: fixed

## Who found it

LargestInputsTest, at its first runs. A model wrote it and the fix.

## How it showed

In a table whose column names have over about 13 KB in all, 10,000 absent keys got 413 for a reply of over 128 MiB. The reply has 50 KB.

## Cause

The estimate counted the columns' names for each key, found or not.

## Fix

It counts them for each row. Each forwarded lookup of a batch also brought the names along, so 10,000 lookups in a table with 500 KB of names took tens of seconds through a node without a copy. Since 4d7e65da they come once.

## Test

LargestInputsTest: "the most keys, as long as fit the heap".
