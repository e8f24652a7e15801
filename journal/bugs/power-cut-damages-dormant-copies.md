# After a power cut a node is ready with dormant copies whose bytes are gone, and other faults at the limits

Names: test-core-3, the leads at the limits of 0.4.0
State: open

## Who found it

A model that ran 0.4.0 on seventeen machines. An independent tester, also a model, repeated the first fault.

## How it showed

Power failed when the shelf's labels had reached the disk and its large copies had not. The node started, and the verdict was `ok`. When the store was paused 20 s later, all 20 tables got 503.

The run on many machines also showed these. None has been repeated or traced.

- A status said `down` 15 s after three stores were ready again, while edits took 17 ms.
- `inspect` of a table of 300 million rows gave no reply in 100 s, under load.
- Edits' segments stayed for 7 to 13 minutes with a history of 60 s, and helped to fill the stores.
- An upload that gets 507 stays open, and holds its parts' room until it is aborted. The refusal doesn't say so.
- A store wrote about 7 GB during a replace, where an even share would be 1.8.

## Cause

`Dormancy.inherit` takes a copy by its label alone, and only a wake finds that its bytes are lost.

## Fix

None was tried. The node could wake those copies once `SplitShelf` has checked them, and be unready until then.

## Test

`DormantCopiesTest.copyOfWhichAPowerCutLeftOnlyTheLabelIsLoadedWhileTheStoreIsUp` is expected to fail, and shows test-core-3. No test shows the others.
