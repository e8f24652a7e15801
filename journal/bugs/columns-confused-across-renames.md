# Edits and rules went to the wrong column across renames

Names: feeds-2, feeds-5, rules-after-64-renames
State: fixed

Columns have since been given ids, which this page rejected. See [column ids](../column-ids.md).

## Who found it

Independent testers, and for the last a reader of the code. They are models, and a model fixed it.

## How it showed

After the undo of a restore, a rule stayed under the old name, and a patch was in another column. A merge that was open over two replaces escaped a rule. A restore past 64 renames left a rule behind.
Two leads showed too: an undo refused to keep an added column that had taken an old name, and a rename deleted the rule of a removed column.

## Cause

Renames were kept in the tenure, the replacement and `ColumnHistory`, and each caller picked one. A restore wrote its renames only to the last, which forgot all but 64 in silence.

## Fix

`ColumnHistory` alone says which column is which, and the tenure has no renames. A restore and an undo both ask it for the way back, and that is a step like any other.
A step that takes a removed column's name gives that one another, so no two columns ever share a name and every step can be taken back.
It keeps whole steps, at least as many as there are versions whose rows are owed. Whatever needs an older one is refused.
An open merge takes its rules through every step since its opening, and its saved rows are checked again if any came.

Ids for the columns were weighed. They would need a place in kept versions and in uploads' records, and the old history all the same for stored tables.

## Cost

A base is format 5. A table's rules may show a name such as `price (before version 7)`. A column that took over a resting rule keeps it when its rename is taken back.
An export isn't saved as edits across a restore that renames columns. A history that 0.3.0-preview cut at 64 renames is complete only for its last file.

## Test

`ColumnHistoriesTest` plays random histories against a model whose columns have hidden ids. `ColumnChangesTest` has each case. The simulation's model now has such ids too.
