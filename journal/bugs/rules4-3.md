# `undelete` ignored the edits that shared its commit

Names: rules4-3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

One `POST /v1/edits` put a sound row, and then an old row that breaks a rule, with `undelete`. Both were saved. A deletion and its exact undeletion in one request got `rule_violation`.

## Cause

An undeletion is judged by the key's entry in the last version, and by the history's row just before that deletion. Edits that share a version show in neither.

## Fix

In a table with rules, a deletion or an undeletion of a key that its commit has already edited is left to the next commit. So the history has each row that was deleted.
Keeping such rows in the draft would have mended only an undeletion in the same commit, and not a later one.

If the rules came after the deletion, the deleted row is the one that the history shows before it. No reader saw any other.

## Cost

Under rules, a key that is put and deleted by turns takes a commit for each deletion.

## Test

`ManyEditsTest.undeletionGoesByItsKeysLastEditInTheSameRequest`, which fails on 23e23281.
