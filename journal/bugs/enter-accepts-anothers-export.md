# Enter saved another tenant's export as edits

Names: clients-13
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A colleague's export of `staging/prices` was offered as an export of `acme/prices`. Enter saved its differing rows as edits, which then beat the table's next file.

## Cause

An export holds no sign of its tenant, so the command goes by its name and its rows. The default answer was yes.

## Fix

The default is yes only if this user has exported that name from this very table. Otherwise the question says that the file may be another tenant's, and the default is no.

## Cost

Saving a colleague's export as edits takes a typed `y`. The offer itself still appears for a twin table's export, since nothing in the file tells them apart.

## Test

`ColleaguesTest.enterSavesAFileAsEditsOnlyIfThisUserExportedItFromTheTable`, which failed before the fix.
