# An upload with an earlier base could lack an added column

Names: feeds-4, r1-vcol-3
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

A merge with `base=1` and without a column that was added at version 2 got 200, and blanked that column against the rule `required`.

## Cause

"Added after the base" stood for "added while the upload was open".

## Fix

An upload's record has the version at its opening, and only columns from after that may be lacking. A retry keeps the version of its first try.

The first fix also kept an upload from lacking a column that its rules require. A tester, a model, showed that a resting rule then made an open replace remove the added column (r1-vcol-3). That part was taken back.

## Cost

Such an upload gets 409 `schema_mismatch`, as the manual said. One that is open across the upgrade still counts from its base.

## Test

`ColumnChangesTest.uploadThatIsOpenedAfterAColumnMustHaveItWhateverItsBase` and `soItMayIfARuleThatRestedRequiresIt`. The simulation's model had the same mistake, and now counts from the opening.
