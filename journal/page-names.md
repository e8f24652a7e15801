# How the page knows that a name still means its column

The page names columns by their names, and a name may pass to another column while its user types ([page-swap](bugs/page-swap.md)). Models worked out the options.

| Option | Outcome |
|---|---|
| `If-Match` | It was in use. A swap of two equal cells keeps the ETag, and it says nothing of the time before the row was read |
| Compare the lists of columns | Not built. It misses a column that is removed and added again, and a file that renames and reorders |
| Read the history since the names were shown | Not built. It needs a builder, which a save doesn't otherwise, and fails once the history has expired or was purged. The history doesn't list a file's renames, so every nightly file would refuse what was being typed |
| Give the columns' ids in the description | Not built. Lookups have no ids, so each reading of rows would need a description after it |
| Give, for each column, the version from which it has had its name | Chosen. The table's `ColumnHistory` has it already, so one node decides it and nothing stored changes. It is compared only when something is written |

The restore of a dropped table makes no step in that log. A first attempt refused every write across any restore or drop, and broke a test in which a draft is saved by its labels into a new table of the same name. Now a restore counts only for columns that have a step.

The check must still hold when the write is committed. `unchanged_since` ensured that at first, but any merge fails it, so [no cell could be saved beside a feed](bugs/gaps-in-the-fixes-of-inputs.md). A write now has the row's ETag and `if_columns`, which only a change of columns or a restore fails.
The description has its tag only from level 7, so the page needs no trial request to learn whether every node takes it.

A node of 0.4.0 doesn't give the field. The page then goes by `replaced_at`, which refuses more.
