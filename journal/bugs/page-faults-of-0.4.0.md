# The page of 0.4.0 said what wasn't so, and offered controls that failed

Names: none
State: fixed

## Who found it

A tester of the web page, which is a model. Another model fixed these.

## How it showed, its cause and its fix

| It showed as | Cause | Now |
|---|---|---|
| A file that removes a column looked like emptied cells | Only rows were compared | The preview, the review and Inspect name the columns |
| A review stayed after a colleague's approval, and a new one didn't show | They were listed once | They are listed every 2 s while the tab is in sight |
| A review's sample had old names | It was made with the review | It is looked up anew after a change of columns |
| A row's history called every change of columns "columns added", a merge "upload" and an undo "restore" | A change has only its commit's kind | It has the labels of the list of commits |
| A change of columns was called another file, or a replace | Both move `replaced_at` | The question about an export names the cause. The two other messages name it among the possible ones |
| A review counted as a running upload | All open uploads were counted | It doesn't |
| The buttons of a column needed a sideways scroll, and a phone had no link to Usage or to all tokens | Cells didn't wrap, and the bar hid the links | They wrap, and the cluster's page has the links |
| An `edit` token was offered Approve and "The change is meant" | Its rights weren't asked | It isn't |
| Undo was offered for a change of columns that was undone | Later commits weren't looked at | It isn't, and on older pages it says so |
| Two reviews from one token looked alike, an approval reported no edits, and the purge didn't say that it ends a review | They weren't shown | They are |

[Three faults are left](page-faults-left-of-0.4.0.md).

## Cost

An open Upload tab makes one more request every 2 s.

## Test

`reviews.js`, `finding.js`, `exports.js` and `swaps.js`.
