# A backup to a URL went into a local folder

Names: user-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

`almanac backup s3://exports/backups` made a folder named `s3:`, reported success and reset `almanac_backup_age_seconds`.

## Cause

Java takes any text for a path.

## Fix

Every path on the command line, and a node's `dir` in cluster.json, is refused if it looks like a URL, `host:/path`, `user@host:path` or `s3:bucket`.
A bare `name:path` stays local, since `prices:v2.csv` looks the same.

## Cost

A local name of those forms needs `./` before it.

## Test

`WithoutClusterTest.aUrlIsNotALocalPath` and `LocalPathsTest`.
