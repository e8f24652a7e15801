# A failed scan let go of files that it was still reading

Names: abandoned-scan
State: fixed

## Who found it

The simulation, with seed 220333. Testers and fixers are models.

## How it showed

Work on a slice read a file that had been released. No cluster showed it. By reading, nobody takes that work's result, and a real node would throw, or wrongly take its own files for damaged.

## Cause

A scan has several slices under way. When one failed, the scan was closed without waiting for the others.

## Fix

`LocalTables.Local` keeps its files until its running work has ended, and starts no more.

## Cost

None.

## Test

`AbandonedScanTest` failed before the fix, with the seed's message.
