# A segment with one bad block is never given up

Names: r1-vback-3
State: open

## Who found it

An independent tester, which is a model. Another model worked on it.

## How it showed

With one store node, a bit of a segment was flipped and a table in it purged. An hour later the value was still there, and the erasure pending.

## Cause

The cleaner gave an object up only if its first and last bytes were lost, and now gives none up (`r1-vback-4`). It is part of `damaged-pack-holds-up-erasures`.

## Fix

None was tried, for lack of time. To delete such an object would lose what can still be read of other tables. `docs/run/erasing.md` states the limit again.

## Test

None of its own, for lack of time. The expected failures of `damaged-pack-holds-up-erasures` damage whole objects.
