# Rows differed from an independent recorder's model

Names: rows-differ-in-the-last-record
State: open. It is suspected, and not repeated

## Who found it

An independent tester's recorder. A model wrote it, and another ran it.

## How it showed

In one run on 6c5a8310, with 218,766 requests and 55 faults, 66 lookups and 2 listings of held edits were flagged. In those that were printed, a patched row kept its edit, but its other cell came from upload 19248, where the model and the table's last file had 18223. Apart from that, one row differed in an export after an undo, in a table with renamed columns.

## Cause

Not traced. Neither showed on 5f954a36. The changes since include logs of merges in pieces (618132a6) and r4-core-1. The checker may be wrong too.

## Fix

None was tried.

## Cost

None.

## Test

None.
