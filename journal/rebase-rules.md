# How an upload and edits meet

**Problem.** A 10-minute replace races 180,000 edits. And a nightly file doesn't know of yesterday's fix by hand. The requirement
is that no later upload drops a saved change "unless the upload explicitly declared an older base and was refused".

## The rule (reasoned; none of these options was measured against users)

| Option | Why not |
|---|---|
| Last writer wins (Iceberg's default overwrite) | Silently drops every racing edit |
| Refuse on any racing edit (Iceberg's validation) | At 300 edits/s no upload ever commits. Kept as `on_conflict=refuse` |
| Replay the last N hours of edits (Venice) | A push longer than the window loses edits, and old edits beat newer rows |
| Rebase only edits after the base | The next nightly file erases every earlier fix, which breaks the promise as written |
| Edits win for ever | A row that was once edited can never follow the file again |
| **Three-way merge against the previous file** | Chosen: the upload changes only what the file changed, and reports what it overwrote |

## The mechanism

The first design had a *floor*: a replace would keep the old runs and hide entries at or below its base, so that rebasing
puts and deletes was a change of metadata, with one extra run for what needs reading.

Working it through showed that the floor buys nothing. The reply counts and lists every rebased, kept and overwritten row,
so the builder reads every entry anyway. And the extra run has to lie between older and newer runs, while the committer
keeps merging across that boundary, which would have forced lookups to compare versions in every run.

So the builder rewrites the edit layer in *rounds*. The first takes all entries, and each later one only those above the
version that the last reached. The committer does the last round, of a few dozen entries. One function, `RebaseRule`, serves
all rounds, restores, undo and dry runs. It needs only the current entry and the key's rows in the two files, not the
snapshot at the base: cells that were patched after the base win anyway, and the others haven't changed since.

It also removed column ids, and the visibility check from the lookup path. The price is that the first round's time grows
with the edit layer. docs/performance.md has the time from the last byte to live with 180,000 racing edits.

## Readings of the contract that could have gone otherwise

- A restore brings back the old version's *file and edits* as separate layers. Flattening them would have made those edits
  part of "the previous file", and the next nightly upload would have dropped them without a word.
- A row counts as overwritten if any of its cells changes, even if the edited cell survives. The report shows both values.
- A put that left a column empty doesn't block that column's removal, since nothing is lost.
- An edit that the file has caught up with stops being an edit.
