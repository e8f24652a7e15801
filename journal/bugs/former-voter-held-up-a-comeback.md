# A former voter's old list kept the present voters from resuming

Names: former-voter-held-up-a-comeback
State: fixed

## Who found it

An independent tester, which is a model, by reading. Another model showed it in a test, and fixed it.

## How it showed

Only in a unit test. A voter that had long been replaced started with its pledge, beside two present voters that were resuming without the third. They waited for a majority of its old list.

## Cause

A comeback needed a majority of every list that any answer named.

## Fix

It is also confirmed by the answers of its own voters alone. That is safe, since the others might as well have been switched off. What they know of later runs still counts.

## Cost

None.

## Test

`ComebackTest.formerVoterWithAnOldListHoldsNobodyUp`.
