# A bucket's quota was taken for an outage

Names: report-10
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

At MinIO's quota each write waited 10 s and got 503, with advice to check the credentials.

## Cause

Only the code `QuotaExceeded` counted, and each server has its own.

## Fix

A put that is refused with any code that names a quota means a full bucket, unless the reply is one of throttling. A quota that refuses another call is named as such, and turns no upload away.

## Cost

None.

## Test

`S3FailureTest.aFullBucketTurnsUploadsAway` and `aQuotaOnRequestsOrReadsIsNotAFullBucket`.
