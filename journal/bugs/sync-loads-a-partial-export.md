# `almanac sync` replaced a table with an export that was half written, half deleted or mixed

Names: connect-1, connect-4, connect-5, contracts-2, contracts-7
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

With `quiet_seconds`, `sync --once` committed a prefix that was being deleted, three of four multipart objects, and a growing file whose server sent no time. From a server without validators it committed a mixture of two files. Each run exited with 0.

## Cause

Each kind of source judged stillness by the server's times, and took a missing time for an old one. But a deletion leaves no time, and a multipart object has that of its start.

## Fix

`Watch` is the one rule: this process must see the source stay the same for its quiet time, and a marker doesn't shorten that. A server's time can only end a `--once` early. New bytes at a URL are always read twice.
A prefix without a new marker also waits for its open multipart uploads. A part of 0 bytes now counts as a change, a single object is checked again before its commit, and a Delta table's folder is refused.

The script contracts-2 now gets no verdict: its writer stands still for good, so `--once` waits out the 600 s, and the script allows 240. A copy whose writer goes on, as the script's own description says, is right.

## Cost

`--once` waits for `quiet_seconds` when a source has changed, even beside a marker. Without that setting a changed URL takes 2 s longer, and a prefix 5 s, or 30 s with fewer files. A new file at a URL is fetched twice.

## Test

`SyncWritersTest` catches each kind of writer at each step, on SeaweedFS and nginx. Three cases of `SyncTest` changed. A file that changes once during its reading is now read again in the same pass, so one case has a writer that never stops, and one demands that only the later file commits. The third demands the watch where it waited for the server's time.

The tests failed with the watch, the second reading, the wait for multipart uploads, the last check of an object or the refusal of a Delta table taken out. Three writers of a prefix are stopped by the marker alone, and pass without the watch.
The test of a part of 0 bytes passed without its fix, since its marker was an old one. It now has a new marker, and fails.
