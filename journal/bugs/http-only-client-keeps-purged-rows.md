# A client that reached only HTTP kept purged rows

Names: http-only-client-keeps-purged-rows
State: fixed

## Who found it

A model, from a limit in the project's own records.

## How it showed

A process that starts from a folder, and reaches no RESP port, kept those tables until their lease ended. It served their purged rows in an outage.

## Cause

Only following tells of a purge. Comparing versions over HTTP can't, since a purge makes none, and a table's file holds earlier versions too.

## Fix

`UnfollowedTables` asks over HTTP about one table that no link follows, twice a second. If a current node answers, it waits 3 s for the links, asks about all that are still not followed, and erases those that get an answer.

## Test

`LocalFolderTest.tableThatCannotBeFollowedIsErasedOnceACurrentNodeAnswersOverHttp`, which failed without the fix.

## Cost

Two small requests a second while tables can't be followed, as in an outage. A client that loses only its RESP ports for over 3 s fetches its tables again afterwards.
