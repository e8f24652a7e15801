# A merge hid a file's differing rows for one key

Names: duplicate-behind-a-merge
State: fixed

## Who found it

A model that reviewed the comparison of files. Another model fixed it.

## How it showed

A file like the last had two rows for one key. A merge changed that key from one to the other while the file arrived, and the file got no `duplicate_key`.

## Cause

A row that repeats the last file leaves only its number. Its cells were those of whichever version a copy had when it compared the row, and nothing recorded which.

## Fix

A repeated row always has the cells of the upload's base. A copy that is past the base matches only rows that no difference has, since those are as they were.
Another row of that key is set against the base, which [outlasts the history](removals-after-the-base-expired.md), for any number of keys. A file that is stored whole after all takes its repeated rows from the base too.

That first fix missed files whose base has other row files than the table: after an added column, or with a declared base from before a merge or fold that wrote them anew. Such a file is no longer compared.

## Cost

After a merge, a file's rows that earlier differences changed count as new, so it is stored whole a little sooner.

## Test

`DifferencesTest.mergeThatBringsOneOfAKeysDifferingRowsDoesNotHideTheOther` was an expected failure. `rowThatIsSentTwiceIsNoDuplicateWhicheverSideOfAMergeItRepeats` has the other side.
`mergeHidesNoDuplicateInAFileWithAColumnFromAfterItsBase` and `norInOneWhoseDeclaredBaseHadOtherRowFiles` have what the first fix missed.
