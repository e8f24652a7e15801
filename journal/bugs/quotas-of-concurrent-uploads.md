# Uploads that run at once pass a tenant's quotas

Names: guards-known40
State: open

## Who found it

The project's own records had it. An independent tester, which is a model, reproduced it.

## How it showed

With quotas of 2 tables and 1,000,000 bytes, 12 uploads that were committed at once gave 12 tables and 8.2 MB. Their parts counted as nothing while they were open.

## Cause

Use is read off the committed tables, and the commits of different tables share no record.

## What was tried

No fix was built. A tenant's open uploads are now limited to 1,000, which bounds the excess only loosely. Counting open uploads as use was weighed and dropped: an abandoned upload would refuse
the nightly file for a day, and builders would still race. A right fix reserves room in one record for each tenant, in the swap that commits.

## Test

`SoftQuotasTest.uploadsThatRunAtOnceStayWithinTheQuotaOfTables`, which is expected to fail.
