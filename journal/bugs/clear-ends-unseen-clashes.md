# `clear --clashes` ended clashes that its user never saw

Names: suspected (Clearing.run)
State: fixed

## Who found it

A tester, which is a model, by reading. A model showed it and fixed it.

## How it showed

A merge landed while the command ran, and made a clash in a third row. The command ended that row's edit too.

## Cause

After an upload it listed the clashes anew, and spared only edits that were newer than its start. An old edit may have a new clash.

## Fix

`--clashes` stops at an upload, says how many rows it had cleared, and tells its user to look again, as the page does. `--all` still goes on, since an upload adds no row to its list.

## Cost

After an upload the command must be run again.

## Test

`ColleaguesTest.clearEndsNoClashThatAnUploadMadeWhileItRan`, which runs the command against a cluster, and failed before the fix.
