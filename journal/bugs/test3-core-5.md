# A committer whose clock was ahead ended a review for good

Names: test3-core-5
State: fixed

## Who found it

A model read it, and an independent tester, which is a model too, showed it.

## How it showed

One committer's clock was two days ahead for some seconds. Edits with a valid token that expires got 401. An approval in that time was refused for good, so the file had to be sent and reviewed again.

## Cause

The committer judged the token by its own wall clock, and saved that as the upload's end.

## Fix

The committer goes by its timer, which no jump moves. That timer can be early if the node started with its clock ahead, so it alone ends no upload: the commit gets 503 until most nodes have revoked the token, or another committer has the table.

## Cost

An upload that commits in the second after its token has expired waits for that revocation, and is then refused.

## Test

`TokenExpiryTest.committersWhoseClocksAreAheadEndNoReview` failed before the fix, for a jump and for a start.
