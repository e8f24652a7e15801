# One file saved as edits ended builders and committers

Names: uploads-2, guards-4, guards-known22
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

An `as_edits` file of 15 MB in one-character cells, within the limits, ended a builder of 512 MB or both committers. Sent in parts, it ended one builder after another.

## Cause

The limit counted stored bytes, two for such a cell, but each cell was kept as a string of about 64, on both nodes. The builder charged nothing, and the committer took its charge with or without room.

## Fix

Changed rows stay in their stored form, and are decoded one at a time. The builder charges them to the tenant as it gathers them, and the committer admits them like any heavy write.
The rows that they meet are read in portions of at most 16 MiB, and their entries have a batch's limit of 64 MiB.

## Cost

Such an upload can get 429, and waits like edits while merges are behind. A message between nodes changed. The portions and the entries are bounded, but not charged to the node's budget.

## Test

`BoundedUploadsTest.fileSavedAsEditsIsChargedToItsBuilder`, which failed before the fix. It shows the charge. Only the testers' scripts show the heap that short cells take.
