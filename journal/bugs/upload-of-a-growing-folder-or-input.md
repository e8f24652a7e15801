# `almanac upload` committed a folder, or a file on standard input, that was still being written

Names: r1-client-7, folder-not-listed-again
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

`upload T - < FILE` exited with 0 while an export appended to the file, and the table lost the later rows. Files that were added to a folder during its upload were left out.

## Cause

A file on standard input was spared a pipe's guard, and had no stamp. A folder was listed once.

## Fix

Standard input has a file's stamp if it is one. A folder is listed again before the commit is asked for. That first missed a folder of one file: see r1-vsync-3.

## Cost

None.

## Test

`RerunTest.aFileOnStandardInputThatGrowsIsNotCommitted` and `aFileThatIsAddedToTheFolderDuringTheUploadKeepsItFromCommitting`. Each failed with its part of the fix taken out.
