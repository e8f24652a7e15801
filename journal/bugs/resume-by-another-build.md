# An upload that another build resumed lost rows

Names: conn2-1, links-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

An upload of a gzip file with many members was interrupted, the command line was upgraded, and the same command then committed a table that lacked thousands of rows.

## Cause

A resumed run skips parts by number. The fix of files-5 moved where such a file is cut.

## Fix

A bookmark counts only for the program that wrote it, by its path and its time. Any other starts the upload afresh.

That was not enough where images or packages give every build the same path and times. With two such installations that differed only in the gzip reader, 598,103 of 600,000 rows were committed. The bytes of Almanac's own jars now count too, and Java's version, which has the charsets.

## Cost

After an upgrade or a new installation, an interrupted upload is sent whole again, with a new base. Finding a bookmark reads 4 MB of jars.

## Test

`UploadTest.anotherBuildSkipsNoPartSinceItMayCutElsewhere` and `buildThatDiffersOnlyInALibrarysBytesSkipsNoPartEither`, which failed before their fixes.
