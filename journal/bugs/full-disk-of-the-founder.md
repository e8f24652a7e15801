# One full pointer disk kept the whole cluster from starting

Names: ops2-6
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

All nodes were restarted while one of three pointer disks was full. All members answered, yet no group formed until that disk had room.

## Cause

Only the member with the most advanced log could found the group, and it was picked again after each failure.

## Fix

Reports carry a turn. A member that has tried to found goes to the back of the queue until it has been ready. Whoever has the turn founds on the most advanced log, which it fetches if that is another's. It checks the log's position against the report, and then polls again as before. Since its own disk is replaced, it also makes the check that a joining member makes. So the log that is chosen, and the proof that all members waited, are unchanged.

Leaving the founding only to an equal log was dropped: the full member's log may be ahead of all others. A flag for "can't write" was dropped too: clearing it could take the turn from a founder at work, and never clearing it ends all retries.

A node whose folder is read-only at its start can't take its lock, and so is absent. A cold start waits for it by design, until `cluster force`.

## Cost

A member's report has format 3, within protocol 3. Each founder that fails adds about half a second, and may use up an era.

## Test

`PointerDiskErrorTest.coldStartGoesOnFromTheOnlyWholeLogThoughItsMemberCannotWrite` and `coldStartEndsOnceAnyMajorityCanWriteAgain`.
