# The wiper swallowed a store log's failed sync

Names: syncs-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A preloaded library failed one write of a log, and told only the thread that zeroes deleted records. The edits of that write were confirmed. With one store node, 7 of 8 tables were damaged after a restart.

## Cause

Linux reports a failed write once for each open file. The wiper synced through the writer's descriptor, so it could get the report in the writer's place.

## Fix

The wiper opens the file itself, for its marks, its zeros and its syncs. It keeps its list until the zeros are synced, and one file's failure no longer stops the others.

## Cost

One more sync of each log that a round wipes.

## Test

`LogFailureTest.writerLearnsOfAFailedSyncThoughTheWiperSyncsFirst` failed before the fix.
