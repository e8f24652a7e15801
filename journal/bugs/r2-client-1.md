# The page refused an export's second round under an `edit` token, or beside an old row that breaks a rule

Names: r2-client-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

The preview stopped with `forbidden` or `rule_violation`, though the file's changes were sound. The fix of page-shows-other-than-stored brought this.

## Cause

To find cells that were changed back, the page previewed the file as a whole replace with all guards off, and showed that refusal as the file's own.

## Fix

The page works from the preview's own list of changes, and sends nothing more: see [second-round-not-compared](second-round-not-compared.md).

## Cost

None.

## Test

In `exports.js`, the tests "saves a second round".
