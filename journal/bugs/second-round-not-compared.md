# The page can't always ask about cells that an export's second round has changed back

Names: second-round-not-compared
State: open

## Who found it

A model, while it fixed r2-client-1.

## How it showed

The file has more changes than a preview shows, and would be refused as a whole file, as for an old row that breaks a rule. The page then only warns that a cell which was changed back keeps what was saved.

## Cause

Only the dry run of a whole file lists its values for all edited rows.

## Fix

None was built. The dry run of `as_edits` would have to list all of its changes.

## Test

In `exports.js`, "asks about a large second round beside a broken rule" is marked `todo`.
