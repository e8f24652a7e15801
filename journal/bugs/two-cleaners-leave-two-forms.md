# An erasure ended beside an earlier form of a segment

Names: erase-two-forms
State: fixed

## Who found it

A model suspected it from the code. Another showed and fixed it.

## How it showed

One cleaner fills a segment's gap with a pack, while another saves a later form from what it had read before. After a purge, nothing was pending, and the earlier form still had the rows.
That state was made by a put, in the simulation and in a bucket. The race itself was not run.

## Cause

Only the latest form was erased. An earlier one was rightly kept if it had a pack that the latest lacked, but that didn't count against the erasure.

## Fix

The next form has the shares of all that can be read, with every recorded erasure applied again, so it replaces them all. An erasure doesn't end while a form is left beside it.

A form that a second cleaner saves after the first has listed the segment is deleted in the next round, like any [late put](late-puts-after-an-erasure.md).

## Cost

While a segment has several forms, the earlier ones are read twice.

## Test

`ErasedBytesTest.earlierFormWithAPackThatTheLatestLacksIsErasedAndThatPackKept`, which failed before the fix.
