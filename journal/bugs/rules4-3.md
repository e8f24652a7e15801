# `undelete` ignored the edits that shared its commit

Names: rules4-3, try-merges-5, try-merges-6
State: fixed

## Who found it

An independent tester, which is a model. Two other models fixed it.

## How it showed

One `POST /v1/edits` put a sound row, and then an old row that breaks a rule, with `undelete`. Both were saved. A deletion and its exact undeletion in one request got `rule_violation`.

## Cause

An undeletion is judged by the key's entry in the last version, and by the history's row just before that deletion. Edits that share a version show in neither.

## Fix

In a table with rules, an undeletion of a key that its commit has already edited is left to the next commit.

From level 7, a deletion that follows another edit of its key in one commit has a fingerprint of the row that it deleted (`EntryTags.unseenRow`). An undeletion is compared with that, since no version has the row. A purge erases the fingerprint.
Until the upgrade is finished, such a deletion's undeletion is compared with the row from before its commit, as in 0.4.0.

## What failed

The first fix left such a deletion to the next commit. A tester, which is a model, showed that this can't part an atomic batch (try-merges-5), and that it cost a stream of short-lived keys a commit each (try-merges-6): 5,000 pairs took 21 s in place of 0.9, and most got 503. So that half was undone.
A mere flag on the deletion would have been simpler, but would refuse the exact row after a patch and a deletion.

## Cost

Under rules, an undeletion may take a commit of its own. A deletion that follows an edit of its key in one commit is 11 bytes larger, and each deletion in a batch hashes its key once more.

## Test

`ManyEditsTest.undeletionGoesByItsKeysLastEditInTheSameRequest`, `rowThatWasOverwrittenInItsDeletionsCommitDoesNotComeBackPastTheRules` and `rowThatWasEditedInItsDeletionsCommitComesBackAsItWasDeleted`. `shortLivedKeysShareACommitUnderRules` guards the rate.
