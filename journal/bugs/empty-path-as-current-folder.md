# An empty path meant the current folder

Names: conn6-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

`almanac upload acme/prices "$FILE"` with an empty `FILE` replaced the table with the files of the current folder, and exited 0.

## Cause

Java takes `Path.of("")` for the current folder.

## Fix

One converter reads every path of the command line, and refuses an empty one with exit code 2.

## Cost

An empty `ALMANAC_DIR` or `ALMANAC_CA_FILE` is refused too. Taking it for unset would let `down` stop another cluster than the script meant.

## Test

`WithoutClusterTest.anEmptyPathIsNotTheCurrentFolder`, which failed before the fix.
