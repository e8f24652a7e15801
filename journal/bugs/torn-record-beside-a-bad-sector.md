# A torn record was kept as a corrupt object if its log had a bad sector

Names: suspected (LogFile.salvage)
State: fixed

## Who found it

An independent tester, which is a model, read it in the code. A model fixed it.

## How it showed

In a test of the log, not on a cluster. No peer need have a torn object, so nothing replaces it. By reading, `Folder` passes over a listed pack that is missing, but fails at one that is corrupt, each time.

## Cause

The scan of a log with a bad sector took no record for torn, wherever that sector was.

## Fix

A record of the last group that was read in full and fails its checksum is torn, as in any other log.

## Cost

None. A torn record that itself touches a bad sector stays corrupt, since it can't be told from a saved one.

## Test

`LogFailureTest.tornRecordIsLeftOutThoughAnotherSectorIsBad`.
