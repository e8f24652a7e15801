# After a power cut a node is ready with dormant copies whose bytes are gone, and other faults at the limits

Names: test-core-3, the leads at the limits of 0.4.0
State: open. The lost copies, the false `down` and the unseen room are fixed. `inspect` and the segments are narrowed, and the uneven writes are not traced

## Who found it

A model that ran 0.4.0 on seventeen machines. An independent tester, also a model, repeated the first fault.

## How it showed

Power failed when the shelf's labels had reached the disk and its large copies had not. The node started, and the verdict was `ok`. When the store was paused 20 s later, all 20 tables got 503.

The run on many machines also showed these. Only the first has been traced.

- A status said `down` 15 s after three stores were ready again, while edits took 17 ms.
- `inspect` of a table of 300 million rows gave no reply in 100 s, under load.
- Edits' segments stayed for 7 to 13 minutes with a history of 60 s, and helped to fill the stores.
- An upload that gets 507 stays open, and holds its parts' room until it is aborted. The refusal doesn't say so.
- A store wrote about 7 GB during a replace, where an even share would be 1.8.

## Cause

`Dormancy.inherit` took a copy by its label alone, and only a wake found that its bytes were lost. The label and the bytes are in two files, and neither was synced.

A machine that loses power closes no connection. No node pings a store node, so the next status sent its question over a dead connection, got a reset, and called the node down.
A relay that resets old connections shows that. Whether it was the cause on those machines is not proven.

## Fix

A model made both. The bytes are synced before their label is written. The check that follows a start now reports the labels whose bytes it didn't find, and the node loads those tables from the store at once.
It doesn't stay unready during the check, which reads 50 MB a second. A label without bytes now takes a disk that loses synced data, or a cut that undoes the erasing of the label alone.

The status asks a second time, within the same second.

A later model took three more leads, in the simulation only.

- A part's 507 now says that its upload stays open, how much it keeps, and that an abort frees it. To end the upload would throw away its parts just when room is being made.
- `inspect` read one copy after the other, and the store between them. Under edits each copy had another version, so three copies took six scans in a row. All copies are now read at once, and then up to three versions from the store. Each version still takes a whole scan, and 300 million rows were not run again.
- With a history of 60 s and no load, segments stay for up to 155 s: a quiet table is moved out after the history's length, and the history then keeps the segment. The cleaner moved only 8 tables at a time, so slow commits added to that. With 600 tables and puts of up to a second, it was 272 s.
  After a round that leaves some undone, it now moves 64 at a time, and at most 1,000 a second. That gives 189 s. Whether this was the cause on those machines is not proven.

## Test

`DormantCopiesTest.copyOfWhichAPowerCutLeftOnlyTheLabelIsLoadedWhileTheStoreIsUp` was expected to fail, and now passes, as does the tester's script. `SplitShelfTest.startRestsOnNoByteOfALargeThing` checks the report, and no test shows the order of the sync.
`HttpPeersTest.secondTryReachesANodeThatLostPowerSinceTheLastCall` shows that one try fails, and two don't.

`HardQuotasTest.partThatFindsNoRoomSaysWhatItsUploadKeeps`, `ShardedFileTest.inspectionOfABusyTableAsksAllCopiesAtOnce` and `LargeStoreTest.quietTablesLeaveOldSegmentsInTimeThoughCommitsAreSlow` fail without their fixes.
`ShardedFileTest.inspectionReadsTheFileOnceThoughItsCopiesDifferByAnEdit` is an expected failure. No test shows the uneven writes.

## Cost

One sync for each batch of up to 2 MB of dormant copies, if it has one over 4 KiB.
