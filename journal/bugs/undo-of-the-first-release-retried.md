# The retry of an undo that 0.1.0 had saved got 422

State: fixed

## Who found it

A model that upgraded a loaded cluster of 0.1.0, and sent every write again under its idempotency key. It fixed it too.

## How it showed

The undo got 422 `idempotency_key_reused`, which says that nothing was written, although it was saved. No row was harmed.

## Cause

0.1.0 took an undo's fingerprint of the restore that it amounts to. Since 0.2.0-preview it is of the upload's id alone. The frozen archive of 0.1.0 asks for no undo again.

## Fix

An undo whose key seems reused asks for its outcome once more, in the older form. The preview's outcomes have only a fingerprint too, so a request can't simply carry the older one.

## Test

`OldOutcomesTest`. The killed cluster was also upgraded again.
