# The manual dropped or weakened promises

Names: weaker-documents
State: open. It is about documents, so no test shows it

## Who found it

A model that listed the promises of each release.

## How it showed

The shorter manual left out or weakened promises of earlier releases, with no upgrade step.

## Fix

These hold again, or are stated again: `duplicate_key` beside a merge, a renamed export, a repeat after a change of `shards`, the verdict of `max_removed_percent`, merges beside a purge, and the age of a following backup.

These are open bugs of their own: edit-that-repeats-an-odd-file, damaged-pack-holds-up-erasures, patch-waits-for-an-index, starved-pointer-nodes and edits-expire-late.

These have not been looked at: twenty attempts for a small upload, kept versions after a drop, the cost of an unchanged source without validators, the 2 s target for a stall, the p99 on 20 nodes, and the exact limits and times that the manual no longer gives.
