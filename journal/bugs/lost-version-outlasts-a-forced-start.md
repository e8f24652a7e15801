# Nodes held on to a version that a forced start had lost

Names: oper4-5, java4-4
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A node that had forwarded the lost version refused that table's lookups, and a node's feed sent it to new followers. Both lasted until the table's next write.

## Cause

A table's version jumped only at its next commit, and no floor or feed goes back.

## Fix

[Every table jumps at once](../forced-start.md), past whatever remembers a lost version. A feed whose pointer has gone back also ends, so that it sends nothing lost while the jump is awaited.

The script of java4-4 reads with an issued token, which a forced start [now suspends](forced-start-loses-a-revocation.md). It was run with one more request, which resumes the tokens. Its checks are unchanged.

## Cost

Versions jump without a write, and all followers fetch their tables again.

## Test

`OlderMapTest.everyNodeThatHasGivenALostVersionAnswersAgainWithoutAWrite` and `noFollowerIsSentALostVersionEvenBeforeTheTableHasJumped` failed without the fix. `ForcedStartTest` awaits the jump on real processes.
