# An edit that only repeats an odd file ends

Names: edit-that-repeats-an-odd-file, core1-1-first-save
State: open

## Who found it

A model, while it fixed [the like case of a second save](odd-file-and-a-second-save.md). Another model then showed it on a cluster, and tried again to fix it.

## How it showed

The usual file has 12.00, and an odd one 9.99. Nobody holds that cell until the row is put as it shows, with 9.99. The odd file is sent again, and then the usual one: the cell is 12.00, and nothing is counted.

## Cause

The table knows only its last file. To it, these steps are those of an edit that repeats a usual file, whose source then moves on.

## Fix

The edit still ends, but not in silence. An upload counts `settled_edits`, the rows in which a place settled and got another value, and lists them with both values. An undo brings them back.
An edit that settles on its own value isn't counted, since on a table whose source takes over its edits that would list millions of rows in which nothing happened.

Keeping the edit isn't possible within the rule, which itself asks for this result. The second odd file has what the edit wrote, so it agrees. What was there before that agreement is 9.99. The usual file has
"neither that nor what was there before the agreement", so the edit settles. The same five requests come from a source that really went from 12.00 to 9.99 and back, where that result is wanted.
The rule's guarantee, "file F, edits, any file X, then F again", is for edits that come before X, and holds.

Three ways round it were looked at:

- Never settling such a place on a new value. It fails the worked history "a put ends a deletion that would never settle", which has the same last four steps and must end with the file's value.
- Settling it only after `settle_hours`. Put into the reference model, it fails the same history at the same step, since no time passes there.
- Reading "what was there before" as the last other value that any file had. This was not built. It needs a second value for every cell and dropped row that nobody holds, kept for good and through purges.
  It also changes the rule: a cell that went from 12.00 to 9.99 a year ago, and was put with its row, would clash with 12.00 where it must settle.

A fourth was reasoned through later: hold such a place for `settle_hours` only if the table's file changed at all within those hours. That passes the worked history. But the files F, G, G and H, with
a put after the first G, would then clash where the rule settles, so it trades this loss for a wrong row.

A fifth narrows that: remember F's value for `settle_hours` after the file changed it, and clash only if H has exactly that value. It passes the worked histories, by reading. But a price that
the source really lowers for a morning would then stay low for good, where the rule's second line says that it follows the file. It also needs the file before the last through purges and expired history. It was not built.

So the promise about odd files is the rule's own: it covers the edits that were saved before the odd file.

A later model checked the argument, and it holds. The two cases have the same requests at the same times, and want different rows. A count is no fix, so the bug is open.

## Cost

One more count in an upload's stored outcome, and one bit in a row of its report. An outcome that 0.2.0 saved reads as 0.

## Test

`EarlierEditsTest.oddFileCostsNoEditThatFirstRepeatsItBetweenItsSendings` asks for the edit to stay, and is expected to fail. `editThatFirstRepeatsAnOddFileIsCountedWhenTheUsualFileSettlesIt` has the count.
`RebaseRuleTest.heldPlaceChangesExactlyWhenItsRowIsCountedAsSettled` holds the count for random histories, and `UploadsTest` and `CommandsTest` for the reply, the listing and the command line.
