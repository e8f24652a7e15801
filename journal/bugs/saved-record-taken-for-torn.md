# A saved object at a log's end was deleted for one flipped bit

Names: saved-record-taken-for-torn
State: fixed

## Who found it

An independent tester, which is a model, saw a log vanish. Another model reproduced and fixed it.

## How it showed

With one store node, a bit of the last saved edit was flipped while the node was down. The next start deleted the log, so flipping the bit back mended nothing. The object's sound blocks, which may hold other tables' files, went with it.

## Cause

Any bad record in a log's last group was taken for a torn write. It was wiped, and its file was deleted if nothing else in it lived. Every log has a last group, however old it is.

## Fix

The writer follows each synced group with an end mark, which the next group overwrites. A bad record before a mark stays, as a corrupt object. A start that finds the last group whole and unmarked writes the mark, which covers power cuts and the logs of earlier releases.

Keeping every torn record was dropped, since each power cut would leave a corrupt object that no peer can replace. Telling by sectors of zeros was dropped, since saved content has zeros too.

A last group that is damaged between a power cut and the next start can't be told from a torn one. A record whose header is damaged has no name, and reads as missing. With more store nodes, a peer supplies both.

## Cost

One write of 8 bytes into the page cache for each group, after its puts are answered. It was not measured.

## Test

`LogRecoveryTest.savedObjectAtALogsEndIsNotTakenForTorn` and `lastGroupThatAStartHasFoundWholeIsNeverTakenForTorn`. Both failed before the fix. On real processes the log now stays, and the table is whole once the bit is flipped back.
