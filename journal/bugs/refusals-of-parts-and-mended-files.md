# A refused part was saved by its retry, and a mended file got the old refusal

Names: try2-2, try2-3
State: fixed

## Who found it

An independent tester, which is a model, in the fix for leads-4. A model fixed it.

## How it showed

A part got 400 for an empty key, the table was made with another key, and the same request under the same idempotency key got 200. A retried `empty_upload` became 409 after another upload.
After such an upload, a mended file under the old key got the broken file's `invalid_csv`.

## Cause

No refusal of a part was kept, and `empty_upload` was not counted as the file's fault. A file that breaks off has no digest, so the kept refusal could not tell files apart.
It was also repeated only after a new base, though an edit with `on_conflict=refuse`, or a purge, changes the answer too.

## Fix

A refusal rests only on the bytes that were read. It keeps their length and CRC-32C, and whether the body ended there. A retry that begins with them has the same fault, and any other gets 422.
That needs neither a parser nor the rest of a slow file. A collision only swaps one refusal for another. A part's refusal is its key's outcome for good, as the docs already gave a correction a key of its own.
A file in one request is still judged anew while the table would let it begin, so a mended one can commit.

The first try took the engine's body for the bytes as sent. But zstd is unzipped before that, and a cut one fails in place of its end, so the whole file matched its start. An existing test showed it.
Such a body is now marked as broken: it binds no part's key, and a file's retry is read until it breaks too, or ends.

## Cost

A CRC of each upload, not timed, and a commit for each refused part that has a key. Outcomes have a new record and a new field. A mended part, or one that `needs_part`, takes a new key.
A broken file that is gzipped anew may get 422 in place of its refusal. Of several files refused under one key, only the last is kept.

## Tests

`RefusedFilesTest`: 10 of its first 11 cases failed before the fix, and the other guards what must stay. `UploadsTest.partThatIsRefusedUnderAGuessedKeySaysThatItNeedsPartOne` demanded a refusal and then 200 under one key,
and now demands the refusal twice.
