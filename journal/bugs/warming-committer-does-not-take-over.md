# A committer that had just restarted did not take over from one that was cut off

Names: core2-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

For 10 s after one committer's restart, each edit took 2 to 3.5 s if the other was cut off from the store.

## Cause

`Members` passed over a committer that was cut off only if another was fit for all its tables. Even then, being cut off counted as fit for 1%, so one table in a hundred stayed with it.

## Fix

A committer that is cut off ranks after all that are not, and calls to it are given up once any other is fit for some work.

## Cost

A cold committer may get all tables at once.

## Test

`FailoverTest.committerThatHasJustRestartedTakesOverFromOneThatIsCutOff` and `committerThatIsCutOffKeepsNoTable`.
