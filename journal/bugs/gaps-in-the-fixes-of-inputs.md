# Gaps in the fixes of ranges, totals and the page

Names: try-inputs-1, try-inputs-2, try-inputs-3, try-inputs-4
State: open for try-inputs-2. The others are fixed, try-inputs-4 from level 7

## Who found it

A model that was asked to break those fixes, on real processes and in Chromium. Other models fixed them.

| Name | How it showed | Cause | Test |
|---|---|---|---|
| try-inputs-1, which came with a fix | An export with `columns=` wrote a host without `/32`. Saved unchanged as edits, it added seven ranges | The lengths were added after the columns were chosen, when the key's kind was no longer known. They are now added before | `RealFilesTest.theLengthThatAnExportGaveAKeyIsNoChange` |
| try-inputs-2 | An unchanged export, sent as a replace, clashed with the put of a host | Only a file that is saved as edits takes the added length for no change | `RealFilesTest.theLengthThatAnExportGaveAKeyIsNoClash`, expected to fail |
| try-inputs-3 | An export with the key `Total` was refused | The reader ignored a label's quotes if the header's first cell was quoted. Now that cell's quotes must be needless, or all names quoted. Where all names need quotes, an export ends such a row with CRLF | `RealFilesTest.exportWithAQuotedFirstNameAndTheKeyTotalLoadsAgain` and `CsvLayoutsTest.exportWhoseLastRowAddsUpTheOthersComesBackUnderAnyHeader` |
| try-inputs-4, which came with a fix | The page saved 0 of 3 cells beside 3.5 merges a second, and all beside 0.9 | It wrote with `unchanged_since`, which any merge fails, and tried eight times. It now gives the row's ETag and [a condition on the columns alone](page-swap-on-the-way.md) | In swaps.js, "saves a cell though a feed merges another row before each try" |

## Why try-inputs-2 stays

A key's spelling is a cell under the rule for edits, and the file does spell it otherwise. A model weighed these ways, and built none.

| Way | Why not |
|---|---|
| Let the rule take `x/32` as agreeing with a held `x` | Agreement is equality of bytes in `RebaseRule`, in the notes that it presumes, and in the lists that work those notes out again. All would change, behind a level, and so would the reference model |
| Store a put with its length | A confirmed put would read back otherwise than it was written, and hosts that are held already would still clash |
| Drop `/32` when a file is read | The clash moves to hosts that were put with their length |
| Export the host without its length | It comes back as a range, which is the bug that the length ended |

No row is lost. Putting the host as `x/32` avoids the clash.

## Cost

A report whose first name needs quotes, whose other names don't all have them, and whose label `"Total"` is quoted is stored with that row. An export looks just the same.

A later tester, which is a model, showed that an export with the key `Total, net` was refused if all its names need quotes (try-page-2). A quoted label had been cut at the separator. It is now read whole, and `CsvLayoutsTest` has the case.
