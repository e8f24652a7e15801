# A rerun of a recovery skipped work that was needed

Names: r1-vback-5
State: open

## Who found it

An independent tester, which is a model. Another model worked on it.

## How it showed

`recover` was killed in its last step. A rerun ignored a higher `--above-version`, and called an emptied store recovered.

## Cause

A rerun that found the note of a finished load compared only the backup's revision and line.

## Fix

On one machine, a rerun loads everything again, which costs that time. On separate machines, it refuses an `--above-version` that the loaded version is not far above.

There an emptied store still goes unnoticed, since the running store nodes may have the old secret and can't be asked. The backup is unharmed: recover into a new folder.

## Test

In `BackupTest`, `recoveryThatFailsInItsLastStepsCanBeRunAgainBesideTheSameStoreNodes` has the refusal, and `rerunOfARecoveryNoticesAnEmptiedStoreOnAnotherMachine` is an expected failure. The rerun on one machine has no test in the suite.
