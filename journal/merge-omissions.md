# A record of what merges went without

A model wrote this page and the code, after a review of 0.4.0 by another.

## The problem

A merged row has cells of its own and cells that it carried on. Only the key's stamp told them apart, and the key's next merge or a repeat drops that, while an undo can come for a week.
So an undo [kept cells of its own file, or lost an edit](bugs/undo-keeps-a-carried-cell.md). Nothing at all recorded [superseded rows](bugs/undo-leaves-out-superseded-rows.md).

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the record is | One tagged field of the base, which lasts as long as the trail | In each trace. It is the same for all keys of a merge, and traces would need a new version |
| What it has of columns | An entry whenever a merge lacks other columns than the one before | An entry for each merge that lacks any. While a column is removed every merge does, and the list could not tell a complete merge from an unrecorded one |
| Who writes it | The committer, from what the builder sends already | A new field in the builder's message, which would tie it to the level at the upload's opening |
| A carried cell that differs from the returning file's | The undo is refused | Putting the returning cell in. The trail names only a key's last merge, so the cell may as well be an earlier merge's, which must stay |
| Superseded rows | The span of versions across which such a merge was open. An undo of a merge inside it is refused | Storing the rows, which would be a second log for every key, with its own purges and quota |
| Unrecorded merges and columns | The stamp where it can be trusted, and otherwise every column that a request has brought since the last restore | Refusing after any added column, which would stop most undos until the upgrade is finished |
| Unrecorded merges and superseded rows | Their bases show whether each was the last to be opened. If so, none was superseded | Their outcomes, which have the count but expire sooner |

The record keeps 1,024 entries and columns, and 256 spans. Beyond that the oldest merges count as unrecorded and the oldest spans are joined, so an undo is only ever refused more often.

## How it is tested

`LateUndo`, in the reference model, replays each merge's own cells over the returning file, and says when an undo must be refused. The simulation demands that refusal and allows no other, unless a merge is unrecorded.
`MergeOmissionsTest` plays the scripted cases at both levels. A second story of `FeedHistoriesTest` leaves uploads open across changes of columns and undos, which the other stories seldom do.

The first version also suspected the merges of 0.3.0, which have no stamps, of lacking any added column. The frozen archives showed that it refused their undos. That release carried no cell on, so its added columns don't count.
