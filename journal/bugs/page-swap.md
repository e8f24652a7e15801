# The page wrote to another column after two names were swapped

Names: page-swap
State: fixed

## Who found it

A tester of the web page, which is a model. Another model fixed it.

## How it showed

With `phone` and `fax` swapped in another tab, a typed cell, "Save mine", a draft of Add row and Ctrl+Z wrote into the other column. An open Remove, Rename or Rule dialog met the other column too.
The question about cells that were changed back missed a swap of two names that are numbers.

## Cause

The page checked only that a name still existed. An ETag doesn't help, since a swap of two equal cells keeps it.

## Fix

A table's description has `columns_named_at`: for each column, a version from which it has had its name. The page keeps the version in which its user saw a name, and `names.js` compares the two before any write that names a column.
The write that follows gives the description's `columns_tag` as [a condition](page-swap-on-the-way.md), so a change of columns in between fails it. An undo, and any write of rows before level 7, gives `unchanged_since` instead.

[The decision](../page-names.md) has the options.

## Cost

A save reads the description if the table has moved since the last reading. Before level 7, a merge between a save's reading and its write makes it start over, at most eight times.
After a restore or the undo of a file, what was typed before is refused for columns that have ever been added or renamed.

## Test

`swaps.js`, and in `exports.js` "takes no other column's cell for one that was changed back". A background tab is played by holding its refreshes back.
