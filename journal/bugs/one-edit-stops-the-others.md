# One edit or one table kept `Almanac.edit` from sending the others

Names: test3-clients-2
State: fixed

## Who found it

Independent testers, which are models. One read it in the code, and another showed it.

## How it showed

Line 1,200 of 1,501 had half a surrogate pair. `almanac apply` saved the first 1,000, called the rest open, and named no line, at each rerun. A line that was too large did the same.
By the code, if one table's first 1,000 edits kept getting 429 or 503, the later edits of other tables were never sent.

## Cause

`ManyEdits` gave the refusal of a request to every open edit, and always sent the first 1,000 that were open.

## Fix

A model fixed it. A request that gets 400 or 413 is halved until the edit at fault is alone, and the requests then double again. A table with an edit that was left open rests until the other tables have had their turn.

## Test

The client's `ManyEditsTest`: `editForWhichAWholeRequestIsRefusedFailsNoOther`, `retryWhoseJsonNoNodeTakesIsRefused`, `retryThatIsTooLargeHoldsUpOnlyItsOwnTable` and `tableThatIsThrottledHoldsUpNoOther`.

## Cost

About 30 more requests for each such edit. One that is too large and has the caller's own key stays open, since a larger node may have saved it. Its table's later edits then wait until it is taken out.
