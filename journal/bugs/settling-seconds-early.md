# An edit can settle up to 3 s before `settle_hours` have passed

Names: settling-seconds-early
State: open

## Who found it

A model, which compared docs/promises.md with the released page. It was shown in the simulation, and not on a cluster.

## How it showed

The committers were paused for 2.5 s, and an odd file that repeats an edit came just afterwards. It came again 1 s before `settle_hours` had passed, and the usual file then put the old value back. Without the pause the edit stays.

## Cause

A node counts the shared time from when it heard of the horizon's last move, and [stays in step](restarted-clock-settles-early.md) if that was up to 3 s late. An agreement that it dates then looks that much older. The released builds had no such bound at all.

## Fix

None. Two were reasoned through, and not built:

- Settling 3 s later. Every edit would then be held past `settle_hours`, which breaks the other half of the rule always, where this needs a fault.
- Moving the horizon for each upload, so that its time is exact. All uploads would contend for one record, and each would take its delay off the time by which history expires.

For a while docs/promises.md gave the 3 s as part of the promise. It now names this bug.

## Cost

None.

## Test

`SettlingTimeTest.oddFileThatComesAgainInTheLastSecondOfTheHoursCostsNoEdit`, which is expected to fail.
