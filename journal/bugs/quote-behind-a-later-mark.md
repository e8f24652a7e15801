# A file of joined shards committed without most of its rows

Names: links-2
State: fixed

## Who found it

An independent tester, which is a model, by reading. A model showed it on a cluster and fixed it.

## How it showed

Two CSV files were joined, each with a byte-order mark and a quoted first name that ends in a line break or a comma. Of 200,000 rows, an upload in one request committed 68,525, and the command line 31,882, with no error. A line break amid the name got the file refused if a cut fell there.

## Cause

`RecordCutter` took the quote behind the second mark for text, and so the closing quote for an opening one. It found no further end of a row and reported an overflow. Its callers then read no further, trusting that the parser would refuse the chunk. The parser knew better about the quote, found nothing wrong, and so the file seemed to end there.

## Fix

A quote behind a mark at a line's start opens its cell, in the cutter and in `Rewriter`, unless `report_lines=keep` makes the mark text. And a chunk that overflowed now ends in a NUL, which no row may, so any other disagreement between the two is a refusal.

## Cost

None that is known.

## Test

`CsvLayoutsTest.rowsFarBelowSuchAQuoteAreNotLeftOut` and `quoteBehindALaterMarkOpensItsCellWhereverTheFileIsCut`, which failed before the fix.
