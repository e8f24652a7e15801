# Gaps in the fixes of ranges, totals and the page

Names: try-inputs-1, try-inputs-2, try-inputs-3, try-inputs-4
State: open, but for try-inputs-1. No fix of the others was tried

## Who found it

A model that was asked to break those fixes, on real processes and in Chromium.

| Name | How it showed | Cause | Test |
|---|---|---|---|
| try-inputs-1, which came with a fix | An export with `columns=` wrote a host without `/32`. Saved unchanged as edits, it added seven ranges | The lengths were added after the columns were chosen, when the key's kind was no longer known. They are now added before | `RealFilesTest.theLengthThatAnExportGaveAKeyIsNoChange` |
| try-inputs-2 | An unchanged export, sent as a replace, clashed with the put of a host | Only a file that is saved as edits takes the added length for no change | `RealFilesTest.theLengthThatAnExportGaveAKeyIsNoClash`, expected to fail |
| try-inputs-3 | An export with the key `Total` was refused | The reader ignores a label's quotes if the header's first cell is quoted (`Sample.lineOfSums`, `ReportLines.skipsTotalsAt`) | `RealFilesTest.exportWithAQuotedFirstNameAndTheKeyTotalLoadsAgain`, expected to fail |
| try-inputs-4, which came with a fix | The page saved 0 of 3 cells beside 3.5 merges a second, and all beside 0.9 | It writes with `unchanged_since`, which any merge fails, and tries eight times | In swaps.js, expected to fail |

The fix that brought try-inputs-4 stays, since it ended saves into the wrong column. The cure is `If-Match` together with a condition on the columns alone, which takes level 7. That would also end [page-swap-on-the-way](page-swap-on-the-way.md).
