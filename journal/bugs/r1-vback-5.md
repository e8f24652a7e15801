# A rerun of a recovery skipped work that was needed

Names: r1-vback-5
State: fixed

## Who found it

An independent tester, which is a model. Other models fixed it.

## How it showed

`recover` was killed in its last step. A rerun ignored a higher `--above-version`, and called an emptied store recovered. By reading, any run into a folder that was laid out already also ignored `--set`.

## Cause

A rerun that found the note of a finished load skipped the load, since the store nodes no longer took its secret.

## Fix

The shortcut is deleted. `recovery.unfinished` notes the secret before and after. A rerun that finds the new one puts the old one back, and loads everything again. A `--set` that differs from the folder's is refused.

## Cost

A rerun takes the whole time again. If the failed run had also renewed the CA, the store nodes need the folder again first.

## Test

In `BackupTest`, `rerunOfARecoveryFillsAnEmptiedStoreOnAnotherMachine` and `recoveryThatFailsInItsLastStepsCanBeRunAgainBesideTheSameStoreNodes`. Both failed without the fix.
