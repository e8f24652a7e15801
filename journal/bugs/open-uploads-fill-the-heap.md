# One tenant's open uploads ended a builder

Names: guards-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A tenant opened about 3,100 uploads, each with 16 KiB of options, on names that weren't tables. The builder of 512 MB ended with `OutOfMemoryError`.

## Cause

Open uploads were limited only for each name. Background work decoded every record, and the mirror kept each decoded, at up to 130 KB.

## Fix

A tenant may have 1,000 open uploads, with 2 MiB of records, and gets 429 past that. The mirror no longer keeps an upload decoded. Work that goes through all uploads reads
an `UploadHead`, which skips the options, so records that were stored before the limit take little more than their bytes.

## Cost

A new limit. Builders don't see each other's openings that are in flight, so they can pass it by those. An upload's record is decoded at each read. No format changed.

## Test

`BoundedUploadsTest.tenantHasALimitedNumberOfOpenUploadsOverAllNames` and `optionsOfATenantsOpenUploadsHaveALimit`. Both failed before the fix.
