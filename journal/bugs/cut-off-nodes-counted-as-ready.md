# The status counted on nodes that were cut off from the store or the pointer service

Names: r2-core-1, r2-core-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

With S3 dead, no edit was saved, and the verdict was `degraded`. A zone was `safe_to_lose` while the only committer and serving node outside it was cut off from the pointer service, and had no copy.

## Cause

A node stays ready once it has synced, so that it goes on serving. The verdict, the zones and `holds_only_copy` asked only for readiness.

## Fix

Each node reports `cut_off_from`. Such a node stands in for no other, and its copies don't count. The verdict is `down` if every committer is cut off.

## Cost

A new field in the status. While the pointer service is down, every holder shows as `holds_only_copy`. A committer that has no work learns of a dead S3 only with its next edit.

## Test

Two cases of `VerdictTest`, which failed without the fix. The testers' scripts check the reports themselves on real processes.
