# One undecodable byte in a comment ended the file

Names: files-1, clients-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With `comment=` and windows-1252, a curly quote pasted as UTF-8 dropped all rows below it, and the upload got 200. Under `skip_lines=` the same byte gave "The file is empty".

## Cause

The transcoder ends the text at a flaw with a byte that no row may hold, and counted on the row's check to refuse it. A comment or a skipped line drops that byte.

## Fix

`TextInput.totals`, without which no file ends, now refuses a text that stopped at a flaw, and names its line. The command line's splitter and the search for the header ask too.

Decoding on past the flaw would have accepted such files, as UTF-8 ones are. It was dropped: a decoder of several bytes may swallow the line break after a bad byte, and the next row with it.

## Cost

One more pass over text that is not UTF-8, to count its lines. Not measured.

## Test

`CsvLayoutsTest.bytesThatAreNotTextNeverEndAFileAsIfWhole` and `SplitterTest.bytesThatAreNotTextInACommentNeverEndAFileAsIfWhole`. Both failed before the fix.
