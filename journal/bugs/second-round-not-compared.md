# The page couldn't always ask about cells that an export's second round has changed back

Names: second-round-not-compared
State: fixed

## Who found it

A model, while it fixed r2-client-1.

## How it showed

The file had more changes than a preview shows, and would have been refused as a whole file, as for an old row that breaks a rule. The page then only warned that a cell which was changed back keeps what was saved.

## Cause

Only the dry run of a whole file listed its values for all edited rows.

## Fix

Another model had the dry run of `as_edits` list the rows that both the file and the table have changed since the export. Any other row of an earlier round is as it was exported, in the file or in the table.
The page's two earlier ways, by samples and by a second dry run, are gone.

## Cost

Such a dry run stores those rows with its outcome, at most 16 MiB, and toward no quota. A first round stores next to nothing. The page no longer sends the file twice.

## Test

In `exports.js`, "saves a second round of 12 changes with write access, beside a broken rule" now demands what the `todo` test did. "changes back just one cell of a large first round" reads a list of several pages. The first failed with the fix taken out.
