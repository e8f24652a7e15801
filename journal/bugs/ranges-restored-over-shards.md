# A node missed addresses after ranges were restored over a table in shards

Names: ranges-restored-over-shards
State: fixed

## Who found it

The simulation gave the lead, with the fresh seed 95300033 of `TwinsTest.noReplyShowsWhetherATableHasOneShardOrEight` on 5f26c89c. A model traced it, showed it on real processes, and fixed it.

## How it showed

In the seed, a node that was loading a `cidr` table lost its place as a holder, and failed with an index out of bounds while it made the filter of ranges. That copy was already withdrawn, so no reply showed it.

A copy that answers could get into the same state. A `cidr` table was dropped, and its name went to a table with two copies of eight shards on three nodes. Then the `cidr` version was restored.
For over four seconds one node said that an address had no row, at the restored version and not labelled stale. That was 109 of 1,560 lookups.

## Cause

A node that holds shards of the last file, or of the next, follows the table though it holds nothing of the present file. It answers from its edits and from other nodes' shards.
That path looks up each key as it is, and relies on a table of ranges being whole. Only the number of shards was held to one, and not what each node loads.

## Fix

A copy of a `cidr` table always loads the whole file. `OwnShare` decides that for a load, for a copy that wakes, and for a change of the placement.

## Cost

Such a node fetches a file that it drops again once the balancer has taken it off the table. No format changes.

## Test

`RangesBesideShardsTest` fails without the fix, and so does the seed. With it, the same history on real processes gave 2,094 right answers and no error.
