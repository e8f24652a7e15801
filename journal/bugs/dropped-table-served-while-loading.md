# A node said that a dropped table was gone, and then served it

Names: leads-8
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

While a node loaded a large file of a table that was dropped, a lookup with the drop's version got 404, and the next one without a token got the old rows.

## Cause

A copy looked at its target only between loads, and kept its view until then.

## Fix

The view goes as soon as the mirror shows the drop, and the running load publishes nothing.

## Cost

A copy that is moved off a node while it loads stops answering there at once. Other holders answer.

## Tests

`FormerTablesTest.copyThatIsLoadingEndsWithItsTable`, which failed before the fix.
