# Committers logged an exception for each table after a forced start

Names: read-ahead-for-a-jump
State: fixed

## Who found it

A model, in the nodes' logs of the checker's first run of `forced_start`. The fault was never released.

## How it showed

Two forced starts of a cluster with about ten tables left 39 warnings, `read ahead failed`, each with a `NoSuchElementException`. Every table jumped all the same.

## Cause

A builder makes a table jump by sending a compaction of no runs. A committer reads ahead for the compactions of a busy table, and took the first of their runs.

## Fix

Such a write goes straight to the table's queue. That costs nothing.

## Test

`EarlyReadsTest.compactionOfNothingNeedsNoReadInABusyTable` failed without it. A first version, which sent eight such writes at once and no edits, passed without the fix.
