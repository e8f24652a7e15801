# A serving node ignored its cgroup's soft limit

Names: memory-high-ignored
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed and fixed it.

## How it showed

In a made-up cgroup with only `memory.high`, a node counted all of the free memory of its host. It was not run in a real one.

## Cause

Only `memory.max` was read. Above `memory.high`, which systemd and Kubernetes can set, the kernel makes threads sleep.

## Fix

The lower of the two counts.

## Cost

None.

## Test

`FreeMemoryTest.limitAboveWhichThreadsAreSlowedCountsToo`, which fails without the fix.
