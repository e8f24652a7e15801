# The removal of a store node waited for ever for that node

Names: try15-1
State: fixed

## Who found it

An independent tester, which is a model, in a fix of the same day. A model fixed it.

## How it showed

A store node that couldn't reach the pointer service was removed. The first of the others to restart stayed unready, and the command waited for it.

## Cause

[The fix of ops4-1](lost-disk-beside-a-leaving-store.md) gave a leaving node up only when its probes went unanswered. This one answered probes, and refused to list its objects.

## Fix

A leaving node also counts as silent while calls for its list have no answer. At first the others gave it up after 10 s. Since [that could lose writes](lost-disk-beside-a-silent-leaver.md), the command now ends with an error that names `--lost`.

## Cost

None.

## Test

`ChangingListTest.leaverThatAnswersProbesAndNothingElseIsReportedAndCanBeGivenUp`, which fails without the fix.
