# A follower that made room took an old point for the newest, and deleted the later ones

Names: r2-vback-1
State: fixed

## Who found it

An independent tester of the fix for r2-ops-1, which is a model. The model that wrote that fix mended it.

## How it showed

Reads of a full bucket failed for a second. The follower then deleted its newest steps, and a damaged table's only rescue. No release had this.

## Cause

`Shelf` lists a file whose read failed as unreadable, and `makeRoom` ignored that list.

## Fix

It deletes nothing unless the end of every chain was read.

## Cost

A damaged file at a chain's end keeps a full target from being tidied.

## Test

`UpkeepTest`, which failed without the fix.
