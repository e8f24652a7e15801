# The client handed out rows before it had checked their reply

Names: the client's part of hazard4-2
State: fixed

## Who found it

A model, as a tester of 0.4.0.

## How it showed

While a node's shared read buffer lost or changed `BATCH` commands, lookups got other keys' rows, some of another tenant.

## Cause

A result names neither table nor key. `Link.answeredTogether` handed each over as it decoded it, and saw only afterwards that the reply had too many or too few.

## Fix

`BatchResults.of` decodes the whole reply first. One that doesn't fit closes the connection, and its lookups go to another copy. A `PING` that is answered with results does the same. A wrong reply of exactly the right shape still can't be told, so the node's fix is what ends the bug.

## Test

`BatchTest.replyWithMoreResultsThanQueriesGivesNoRow`, which failed without the fix.

## Cost

One array for each reply.
