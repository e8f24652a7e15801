# One MGET over tables with long headers ended a serving node

Names: memory-4
State: fixed

## Who found it

A model, by reading and then with a script. The same model fixed it.

## How it showed

400 tables each had 500 column names of 1 KB. One `MGET` with a key of each ended a serving node of 256 MB.

## Cause

Such names are kept on the disk and decoded for a lookup, and RESP spells them once more for the reply. An answer held both until its reply had left, and was charged only for its rows. A relayed answer brought its names without room for them.

## Fix

An answer is charged for twice its columns' names too. A copy counts them against the room that the asking node has made, so a long header goes the way of a heavy lookup.

That alone made a batch of 400 such lookups hang for over a minute, since each waited for room in turn. So once one heavy lookup of a request has got 429, its others get that at once.

## Cost

A lookup in a table with over about 128 KB of names is heavy, and can get 429. One that is relayed takes up to two more round trips. An `MGET` over very many such tables gets `-TOO_LARGE` or `-TOO_MANY_REQUESTS`.

## Test

`BoundedUploadsTest.lookupsAreChargedForTheColumnsThatTheirAnswersHold`, which fails without the charge, and `heavyLookupsOfOneRequestDoNotEachWaitForRoom`.
