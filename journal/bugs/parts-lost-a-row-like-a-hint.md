# A file that went in parts lost the row `sep=;`

Names: cli2-1
State: fixed

## Who found it

It was a lead of a tester, which is a model. Another model reproduced and fixed it.

## How it showed

With `--report-lines=skip`, a pipe or a large file that had no `sep=` line at its top lost a later row `sep=;`. Without the option it was refused. Sent whole, the same file kept the row either way.

## Cause

The command line names the separator in a `sep=` line above each part. The server took that for the file's own, and so a later one for the top of a joined file.

## Fix

A part of a file that had no such line spells it `sEp=`. The server takes the separator from that, and nothing else. An option could not say it, since the upload is opened before the file is read.

## Cost

The parts' bytes differ, so such a file is sent once more where it would have been known by its digest. The fix needs both the command line and the nodes of this build. Any other pair reads the parts as before.

## Test

`CsvLayoutsTest.aPartHasTheRowsOfTheFileThatItWasCutFrom`, which failed before the fix. `SplitterTest.aFileWithNoRowsIsOnePart` expects the new spelling.
