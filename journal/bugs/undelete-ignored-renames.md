# `undelete=true` ignored renames

State: fixed

Renames are now followed by the columns' ids. See [column ids](../column-ids.md).

A model found and fixed this before release 0.4.0.

**What happened.** A put with `undelete=true` is spared the rules if it brings back exactly the deleted row. After a rename, the true row was refused with `rule_violation`.
After two columns had swapped their names, a row with the two values exchanged was accepted, and so put an unchecked value into a column with a rule.

**Cause.** `DeletedRow` matched the put's cells with the deleted row's by their present names.

**Fix.** It follows the renames back through `ColumnHistory`, as a restore does. If that history no longer reaches the deletion, the rules apply.

**Test.** `EditTagsTest.deletedRowComesBackUnderItsColumnsPresentNames`, which failed before the fix.
