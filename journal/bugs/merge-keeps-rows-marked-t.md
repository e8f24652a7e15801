# A merge took PostgreSQL's `t` for "keep"

Names: report-1
State: fixed

## Who found it

An independent tester, which is a model. A second model fixed it, and a third checked the fix and wrote this.

## How it showed

Rows that were marked `t`, `Y` or `yes` in the delete column stayed, and their cells were blanked.

## Cause

It knew two spellings of yes, and took anything else for no.

## Fix

`DeleteMarks` knows the usual spellings of both, and refuses any other with the row's key.

## Test

`RealFilesTest.aMergeKnowsTheUsualSpellingsOfYesAndNoAndRefusesOthers`.
