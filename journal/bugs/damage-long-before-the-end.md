# Damage on the way bound the key, and the sound file was refused

Names: late-damage
State: fixed

## Who found it

A model, which noted it as a cost of [core4-2](key-of-a-refused-file.md). Another model showed it and fixed it.

## How it showed

A part was sent with its digest, and one byte of its header changed on the way. It got 409 `schema_mismatch`, which became its key's outcome, so the sound part was refused.
So it went with `invalid_csv`, and with an upload in one request whose end came over 2 s after the damage.

## Cause

A digest, or the end of zstd data, shows damage only at the body's end. The builder waited 2 s for that, and for a part not at all.

## Fix

If a body has a digest or is zstd, a refusal that may rest on its bytes binds no key until all of it is read (`CountedBody.mayYetExplain`). If the body breaks, that is the reply, and the key stays free.
Replying early and binding nothing was no way out: a sound but flawed file could then be refused once and saved later.

Without a digest, nothing tells damaged plain or gzip data from a flawed file. `too_large` still comes at once and binds its key.

## Cost

Such a file or part under a key, as the Java client and the command line send them, is refused only at its end: for a flaw, for its columns, and for a `conflict` that arises while it is read.
That takes no longer than sending a sound one. Writes without a key, dry runs and refusals before the first byte are as early as they were.

## Tests

`RefusedFilesTest.damageThatShowsLongAfterTheParserStoppedBindsNoKey` and `flawOfASlowFileThatProvesWholeBindsItsKey`, and on a cluster `GuardHeadersTest.partThatIsDamagedLongBeforeItsEndLeavesItsKeyFree`. Each failed before the fix.
