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

If the preview's samples are all of the file's changes, the page works from those, and sends nothing more. Otherwise the second preview declares the present version as its base, which any token may. If a rule or a guard refuses that, the file is saved all the same, after a warning: see second-round-not-compared.

## Cost

None.

## Test

In `exports.js`, the tests "saves a second round".
