# Twins

Written by a model.

## The problem

592 fresh stories of the simulation found nothing while testers found 262 bugs. Its model was written beside the engine and has shared its mistakes,
and it takes from the engine whatever the API leaves open. The data path was about to be rebuilt, so a check was needed that rests on no model.

## The design

`TwinsTest` plays one history of 60 steps twice. The first cluster has the default sizes and no faults. The second has a random half of the entries in
`Difference`: another hash, row files, many slices, differences and folds, small caches, restarts, lost copies. Every reply must be equal.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Two tables or two clusters | Two simulated clusters, one after the other | Two tables of one cluster can't differ in sizes, memory or restarts |
| Overlap | One request at a time, but uploads in parts stay open over several steps | Real races: their order would differ between the twins. The simulation and `FeedHistoriesTest` have those |
| Time | Steps of 8 hours, with every window ending between two | Free time: a fault takes minutes, so something would expire in only one twin |
| A bad network | Late and repeated messages | Lost ones. The fake store has no retries, and at 1 in 1,000 a read of many slices never got through: 12 of 240 seeds |

Three things may differ, and are left out: ids, the part of a long report that expires with its version, and outcomes past their window.
A recovery is not among the differences yet, since backups are made outside the engine.

## What it found

In about 320 seeds, at 1.5 s each:

- Whether `as_edits` got a conflict depended on whether a replace had kept the entry of a cleared key, which it does only for tables with many edits.
- A rebase that was rehearsed, and wrote all entries anew, left a deletion standing that `on_clash=file` had ended. The default sizes never rehearse such a rebase.

Two faults were planted in the engine. Losing the notes of a table with many edits was caught by 2 of CI's 12 seeds. Dropping empty notes in every compaction
was caught by none of them, so run a few hundred after changing how tables are stored.
