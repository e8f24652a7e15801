# A remote node went back in versions after a run from another folder

State: fixed

## Who found it

An independent tester, which is a model, by reading [the argument](../remote-zones.md#a-restart-in-a-cut). It showed the bug on real processes, and fixed it. No release had it.

## How it showed

In `experiments/zones/folders.py`, a remote node was killed in a cut. The link came back, and the node ran from a second folder of the same machine, where it answered version 2.
It was killed again, and started from the first folder in a second cut, 7 s after the first kill. It answered version 1, labelled stale.

## Cause

A process that starts within a minute of the last trusts its proof, since a run on another machine waits for that long. A run on the same machine doesn't wait, since it replaces the proof.
But proofs are kept by user and folder. So the run from the second folder neither waited nor replaced the first's proof.

## Fix

The place of the proofs is part of a machine's name. That also covers another user, and a process that can keep no proof.

## Cost

A remote node whose folder has moved waits a minute before it answers.

## Test

`ServingProofTest.processThatCannotFindAnothersProofCountsAsOnAnotherMachine`, which failed before the fix. It can fail only on a machine with an `/etc/machine-id`.
