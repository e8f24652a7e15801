# `undelete` ignored the edits that shared its commit

Names: rules4-3, try-merges-5, try-merges-6
State: open. The reported cases are fixed, and one is left

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

One `POST /v1/edits` put a sound row, and then an old row that breaks a rule, with `undelete`. Both were saved. A deletion and its exact undeletion in one request got `rule_violation`.

## Cause

An undeletion is judged by the key's entry in the last version, and by the history's row just before that deletion. Edits that share a version show in neither.

## Fix

In a table with rules, an undeletion of a key that its commit has already edited is left to the next commit.

## What is left

If a key is edited and deleted in one commit, the history has only the row from before that commit. An undeletion brings that one back past the rules. It is the last row that any reader saw, but not the one that was deleted.

The first fix also left such a deletion to the next commit. A tester, which is a model, showed that this can't part an atomic batch (try-merges-5), and that it cost a stream of short-lived keys a commit each (try-merges-6): 5,000 pairs took 21 s in place of 0.9, and most got 503. So that half was undone.
A whole fix would mark the deletion as following an edit in its own commit, which is a change of format.

## Cost

Under rules, an undeletion may take a commit of its own.

## Test

`ManyEditsTest.undeletionGoesByItsKeysLastEditInTheSameRequest`, which fails on 23e23281. `shortLivedKeysShareACommitUnderRules` guards the rate, and `rowThatWasOverwrittenInItsDeletionsCommitDoesNotComeBackPastTheRules` is expected to fail.
