# The page took an empty page of a listing for an empty list

Names: empty-page
State: fixed

## Who found it

A model, by reading. Another fixed it. It was shown with replies that a test rewrote, and not with a cluster's own.

## How it showed

The Rows tab said "No rows yet" and the Edits tab "No edits", although the reply had a cursor. By reading, a node sends no such first page of rows or of held edits. Later pages of rows can be empty after a purge, and so can pages of an upload's report.

## Cause

The page showed each reply as it came.

## Fix

Those three listings follow the cursor until a page has items or is the last.

## Cost

None.

## Test

In `held.js`, "takes no empty page".
