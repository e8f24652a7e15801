# A backslash escaped only the CR of a CRLF

Names: files-7
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With `escape=backslash`, `one\` CRLF `two` became two rows, and a title that ended in a backslash cost the first row.

## Cause

The rewriter escaped one byte. Its output then had a line more than its input, and the header search finds the body by line numbers.

## Fix

An escaped CR takes a following LF with it. The opposite slip, where `trim=true` made one CRLF of CR, spaces and LF, is mended too. A header cell with CR, a backslash and LF still has a line fewer after rewriting.

## Cost

None.

## Test

`CsvLayoutsTest.backslashEscapesAWholeLineBreak`, which failed before the fix for CRLF, and `trimmedLineBetweenTwoLineBreaksStillCounts`.
