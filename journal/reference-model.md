# One reference model for the rule for earlier edits

## The problem

The rule for earlier edits keeps state that no row shows: agreements, their times, lasting clashes and counts of uploads. A wrong
note costs an edit several uploads later. The checker, the simulation and the benchmarks each had a model of the old rule, and the first
two had grown tolerances that copied the product's habits.

## Options

| Option | Verdict |
|---|---|
| Rewrite the three models | Three readings of one text, and three places to mend |
| Call the product's rule from the tests | It would agree with itself |
| One module, written from the API's description and the worked histories without reading the product's rule | Chosen |

The model works key by key (`Edited`, `KeyMeeting`), because the checker's files are functions of a seed and never maps. A row's presence
is a place like any cell, with the value "present" or absent, so puts and deletes need no rule of their own. It passed all 37 histories at its first run.

The benchmark checks millions of answers a second on packed longs, so it can't use maps. It turned out not to need the rule: with two
files in turn, a file that stops agreeing always has the value from before the agreement, so no edit that matters ever ends. Its model is
"the last write of each place", and its test plays the same writes on the reference model.

## Where the contract leaves a choice

- **An old deletion of a key that the file lacked may be forgotten** without a version, and the rows now depend on it. The simulation looks at the
  saved row of just those keys. The checker infers it from the upload's counts and its list of kept edits, and stops checking the table if it has neither.
- **An agreement's age** is known only to within an upload. Random runs use `settle_hours` 0 or more than they last. The worked histories cover the hours between.
- **A clear and another edit of one version** can leave the same row in either order, and different places. The checker clears only keys that one client edits.
- **A removed column:** whether an edit that ends with it counts as a clash or as overwritten, and whether an agreed edit refuses the upload.

## What it found

The first 80 seeds agreed on every row and count. Then, in 1,000 seeds and one run of the checker:

| Finding | Seen | Whose fault |
|---|---|---|
| Agreements were timed by a node's wall clock, so one wrong clock settled an edit at once | 1 seed | The product's |
| An undo lost an edited cell if a later put, made while the column was gone, had replaced the row | 1 seed, and the checker | The product's |
| Undoing a rename threw if the file had also removed that column | 1 seed | The product's |
| A rename's refusal left the idempotency key free | The checker | The product's |
| A patch stays whole when an undo brings back its row's deletion | The checker | The model's |
| An undo takes a rename back, with later edits | 2 of 41 seeds | The model's: it wanted a conflict |
| A listing's `version` is the key's latest edit's, even an empty patch's | 19 of 41 seeds | The model's |

One reading was adopted from the product. After a delete and then a put, an undo brings back edited cells of columns that the table
lacked at that put. Read strictly, the delete ends them, but an entry can't tell the pair from a put, and keeping an edit is the safe side.

Later runs, all on a loaded machine:

| Run | Commit | Result |
|---|---|---|
| Seeds 2000 to 2999 | before 421b96b | 11 failed, all by the model: the version of an empty patch across a restore, and an upload given up after four lost builders |
| Seeds 4000 to 4999, with row files | 026831e | None failed |
| Seeds 5000 to 5999 | 3de4c64 | 5290 and 5661: a copy whose row file fails its check of hashes never loads again |
| 400 random histories with an odd file | 3de4c64 | None failed |
| The checker: 8 faults with a recovery, and 7 with files over 32 MiB | 421b96b, 5cd0b2b | No promise broken |

## Guards

Ten guards could be deleted with every test passing, because random faults seldom hold one message while the cleaner runs for minutes.
Each race is now a script, and each guard was deleted to see its script fail. Two things did not go as expected:

- `DraftPlacement.settings` and `giveHolders` require the same record in every swap that reads the settings. The script fails only without both.
- The script for `Uploads.rememberedEnd` first passed without its guard. A stale answer from the feed made the builder's write overdue, which
  gives the same error code. It now holds the feed, and checks the message.

## Rules, sources and added columns

These first had only scripts and twins. `FeedHistoriesTest` now draws them too, with `max_removed_percent`, and the model judges each commit and refusal (`Gates`).
Of the first 200 seeds, one failed: a committer that had not yet seen the table answered a new column with 500. `LaggingMirrorTest` has the script, which fails without the fix.
The model knows neither typed rules nor rules under a rename. `RulesTest` has those.

The auditor allowed ten runs beyond the 48 at which writes wait, and one story of 110 had eleven open uploads. It now allows a run for each upload that was open, and two for each committer.
I first allowed no edit at all, and a fresh seed showed a batch that had been taken just before another committer passed the limit.

The checker later found that the history counted the rows of a replace with later merges put in, and its reply without. The model had never judged that count, and now does.
