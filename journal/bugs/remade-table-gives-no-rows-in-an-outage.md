# A table that was dropped and made again gave no rows in the next outage

Names: try-client-1
State: fixed

## Who found it

A model, as a tester of the fix of client4-5.

## How it showed

A lookup got `table_not_found`. The table was made again, and the client fetched it as a local table. In a later outage it gave no rows, neither from the process nor from a copy that was still fresh.

## Cause

The fix of client4-5 brought it. Only a `GET T` ended what the client knew of the drop, and that needs the pointer service.

## Fix

A denial now has a time, and ends with any version that was the table's present one after that time. Four things give one: a `GET T`, a write under a key that the client has just made, a `fresh` frame for a local table, and rows that aren't stale and were asked for over 6 s later. One case has none of these, and has [a fix of its own](remade-table-first-read-from-a-stale-copy.md).

## Test

`DropsTest.rowsLongAfterADropCountWithoutAQuestionUnlessTheyAreStale`, `ownWriteEndsADropUnlessItsOutcomeMayBeAnOldOne` and `OutageTest.keptTablesAnswerWithAllNodesDeadAlsoInAProcessThatStartsMeanwhile`.

## Cost

A clock reading for each `table_not_found` and each call over HTTP.
