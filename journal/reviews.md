# Reviewing a replace before it is live

Written by a model, on a machine that it shared with other work.

## The problem

A dry run tells what a file would change, but the file must then be sent again, and the table may have moved on. A person who wants to check a nightly file needs
that very file to wait, to read it, and to make it live at once. A review may wait for hours, so it meets everything that a table can go through.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a review stops | In [the one commit step](one-way-to-upload.md), just before the swap | A workflow of its own: a seventh way in, with its own guards |
| What outlasts a crash | The upload's record and its parts. A file that came in one request is saved as one part. The built file is a cache on the builder | Storing the built file and its rebased edits: a new stored form that the cleaner, purges, folds and changes of columns would all have to know |
| What an approval is | An accepted commit, which the resumer sees to its end | A swap by the node that got the request: a second copy of the commit's checks |
| The edits that came meanwhile | The approval meets all edits anew | Keeping the rebase current in the background. An edit that agrees with the file settles some time after the commit, so the stored result would carry a wrong time. Shifting those times later would have changed the rule |
| A lookup | The rule is applied to the edits of its own keys, in memory | Rebasing all edits for each lookup: its cost would grow with the table's past |
| Room on the serving nodes | The staged files stay until another upload of the table comes, or any needs their room | Reserving the room: a review would hold up other uploads |
| `max_changed_percent` | The sample and the exact count of `max_removed_percent`, widened to changed rows | Always counting: a full comparison for every upload |

The price of the fourth choice is that an approval takes longer with many standing edits: about a quarter of a second for each million on 32 cores
([aged tables](aged-tables.md)). So a table with more than about 6M of them misses the 2 s.

## Figures

Three reviews in a row of 40M rows (1.1 GB), all changed, with one edit made during each. Six nodes, two of them serving, shared six cores and a RAM disk. 300M rows were not tried.

| Step | Seconds |
|---|---|
| The table's first load, for comparison | 4.6 |
| Until `in_review` | 28.8, 24.5, 24.6 |
| A lookup of two keys | 0.011 to 0.059 |
| The approval's reply | 0.075, 0.059, 0.055 |
| Until both copies had answered at that version, with the script's own starts of `curl` and Python | 0.44, 0.36, 0.36 |

The wait for `in_review` is long because its counts are exact: it compares both files row by row, as a dry run does. I didn't profile it.

## Where the contract was silent

- A review passes `max_changed_percent`, since its approval would. `max_removed_percent` still refuses it.
- An edit token may approve only on a table without `max_changed_percent`. Its 403 leaves the review open.
- `allow_large_change` means nothing on a merge. The setting may be above 100, since added rows count.
- `same_as` with `review` gets 412, so that the client sends the file.
- Approving an upload that is not yet in review gets 409 `conflict`.
- Only a conflict, a purge that goes through, or the revocation of the sender's token ends a review early. Any other refusal waits for the approval, since its cause may go.
- A token that couldn't open the upload sees its counts, but no rows of its sample or report.

## Wrong guesses

- I let a sweep end the reviews that a later upload had overtaken. The twins then differed: whether a purge or `DELETE` found the review still open depended on when the sweep
  had run. Each request that touches a review now first ends it if it is overtaken.
