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

In a charset of one byte for each character the text now goes on after the flaw, so the file is read whole, as a UTF-8 one is. A decoder of several bytes may swallow the line break after a bad byte, and the next row with it, so those files are refused. The first fix refused both kinds, and files-1's script, which wants all the rows, stayed WRONG.

## Cost

One more pass over text that is not UTF-8, to count its lines. Not measured.

## Test

`CsvLayoutsTest.bytesThatAreNotTextNeverEndAFileAsIfWhole` and `SplitterTest.bytesThatAreNotTextInACommentNeverEndAFileAsIfWhole`. Both failed before the fix, when they used windows-1252; they now use Shift JIS. `byteThatAOneByteCharsetLacksCostsOnlyALineThatIsLeftOutAnyway` has the other case.
