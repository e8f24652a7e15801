# Block lists lost their first entry, or kept comments in their keys

Names: report-3, report-4, report-5, report-6
State: fixed

## Who found it

An independent tester, which is a model. A second model fixed it, and a third checked the fix and wrote this.

## How it showed

- report-3: the first line of a hosts file became the column's name.
- report-4: with `comment=#`, a comment at a line's end became part of the key.
- report-5: a header that was the last comment line was dropped, and the first row named the columns.
- report-6: comments that start with `;`, the file's separator, were refused as a header without a name.

## Cause

Only a whole cell was checked for being data, and comment marks were looked for only at the start of a line.

## Fix

Each of these files is refused with the option that settles it: `columns=`, `trailing_comments=` or `comment=`. The reply also lists [every line that was left out](rows-that-look-like-a-header.md).

## Test

`LeftOutLinesTest.headerAmongTheCommentsCostsNoRow` and `markAfterASpaceIsNeitherStoredNorDroppedUnasked`, and the doubtful files of `CsvLayoutsTest`.
