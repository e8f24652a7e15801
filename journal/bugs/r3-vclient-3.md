# A sync that only noted known bytes made another erase a merge

Names: r3-vclient-3
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

One sync ended its reading of unchanged bytes while another downloaded new ones. The second tried again with a later base, and a merge from its download was gone. The fix of [r3-client-1](r3-client-1.md) brought this.

## Cause

Every change of the note gave it a new first word, on which a commit depends.

## Fix

Only a commit changes that word.

## Cost

None.

## Test

`SyncTest.instanceThatOnlyNotesKnownBytesCostsAnotherNoBase`.
