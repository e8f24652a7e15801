# JSON Lines with a gzip member for each line ended the builder

Names: files-5
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

60,000 short lines, each zipped by itself, filled a heap of 2 GB.

## Cause

Each member got a new array of 128 KiB, and the reader kept them all while it counted only their text.

## Fix

Members share an array until it is full, and one that is less than half used is copied.

## Cost

None seen.

## Test

`JsonLinesTest.gzipMemberForEachLineTakesNoMoreMemoryThanItsText`. Before the fix 10,000 lines allocated 1.26 GB.
