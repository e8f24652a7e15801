# A virtual machine that is resumed with its memory votes from an old log

Names: resumed-vm-rolls-back-the-proof
State: open

## Who found it

A model, from a limit in the project's own records. Another model checked whether a fix is possible.

## How it showed

In a test, a voter's disk and pledge were put back together. With a voter that had missed the last swap, it formed a majority, and that swap was lost. In a whole cluster, any node that has seen the swap stops the group instead.

## Cause

The proof that a disk isn't old is in the machine's memory, and the snapshot rolls both back.

## Why it stays

Such a machine is bit for bit one that was paused at the snapshot, and a paused one must go on. A jump of the clock doesn't tell the two apart, since a pause has one too. Some hypervisors announce a restore to the guest, but only as an event that the kernel passes on once, and not all do. No fix was tried.

## Cost

None.

## Test

`ComebackTest.machineThatIsRolledBackWithItsMemoryLosesNoSwap`, which is expected to fail.
