# A pointer node reported entries as applied that its disk lacked

Names: read3-1
State: fixed

## Who found it

A model that read Ratis's source, and showed it on real processes. Another model fixed it.

## How it showed

A deposed leader returned with entries that were never committed, and its disk stalled as it dropped them. After 3 s it reported the new leader's position, though its log had no entry of the new term. No loss was shown.
But the cleaner deletes by those reports, and a snapshot of that moment could have had the dropped entries replayed on it after a power cut.

## Cause

Ratis lowers its index of synced entries only once the truncation has run. When the leader sends the new entries again, they are in the cache, so Ratis commits and applies them up to the old index.

## Fix

From a truncation until the entries that came with it are synced, the member reports itself as stalled and writes no snapshot. The cleaner's wait counts a stalled voter as behind. The member still applies those entries early, which is harmless, since they are committed.
A check of the terms at a replay would not do in place of the snapshot's, since the entries that go may be of a later term than those that replace them.

## Test

`SyncedAppendsTest.memberVouchesForNoEntryWhileATruncationWaitsForItsDisk`. The finder's script still says WRONG, since it reads the applied index and not the report's flag. The flag was not checked on real processes.
