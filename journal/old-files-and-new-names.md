# Old files and new names

Written by a model, on a machine that it shared with other work.

## The problem

Since columns have ids, two can swap names, and a new one can take a removed one's name, in a moment. A file has only names.
A tester found that [a file with an old base was read by today's](bugs/old-file-read-by-new-names.md), so that its cells landed in each other's column.

## Choices

| Option | For | Against |
|---|---|---|
| Read the header by the names at its base | The user has said which version the file was made from | After a swap the header fits both versions. The preview's manual told users to give such a file today's header, and they would now get the wrong answer. Every builder and the committer must read a header alike, so it needs level 7, and would protect nobody until `upgrade --finish` |
| Refuse after any change of columns since the base | Simplest | It refuses files that are right, and that 0.3.0 took: one that has a column which was added since |
| **Refuse if a name that the upload uses meant another column at its base** | It never guesses, and takes every file that has one meaning | The user must export again, or save the export as edits |

The names that an upload uses are those of its header, and the old names of its `rename`. My first version refused `rename=b:c` with a new column `b`, though no column had changed. A test now holds that.

## Why there is no level 7

The refusal is decided by whichever node reads the header, from what the table stores already. It ends the upload as any `conflict` does, and its new field lies in a refusal's open map of details.
A node of the preview that builds such a file still misreads it. A committer of either release takes what a builder has built, so no two nodes can disagree on a table's rows. The guard is whole once the last builder has restarted.

An upload that is saved as edits now always has an `origin`. The preview writes and reads that field for the same uploads when no file has followed their base.

## Each way in which something old names a column

| Way | What happens |
|---|---|
| A replace, a merge, a review or a dry run with `base=N`, in one request or in parts | Refused if a name has two meanings |
| The same without `on_conflict=rebase` | Any later version refuses it, as before |
| An upload that was open before the change, a retry under its key, or a command that takes over the base of a run that was cut off | It follows the change, as the contract says. Its header must have the names of its opening |
| An export that is saved as edits | It follows, since it is compared with its base. It met the other column's rule, which is fixed |
| A file that sync saw in a pass that failed | It follows, as if that pass had committed it. If a replace, a purge or the history's end has moved its base past the change, it was read by today's names. It is now refused until the source changes |
| `same_as` | A digest is known only for the version that its file made, so any change of columns has the file sent |
| A restore or an undo | They go by ids |
| An edit | It has today's names. An ETag covers the names, and `unchanged_since` sees a change of columns |
| The page's question about cells that were changed back | It compared rows of several versions by name, and after a swap offered to write one column's cell into the other. It is now left out if [a name has passed to another column](page-names.md) |
| The page's "Replace the table all the same" | It drops the base, so it is not offered after this refusal |
| A file without a base | It has today's names. Nothing can tell that it is older |
