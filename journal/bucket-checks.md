# Checking every read

**Problem.** A copy verified a file when it mapped it, and then trusted the mapping. Overwriting values under a running copy
gave 23 and 26 wrong answers before a poll of file times noticed, and damage that left the time alone was served until a
scrubber came round. Ranged gets trusted the store.

**Chosen.** A 32-bit check beside each index offset and each filter word, as [the format](../format/README.md#checks) describes.
A lookup copies its bucket, checks the copy and searches that.

## Measured

`experiments/bucket-checks/compare FOLDER 5000000 11`: 27-byte rows in mapped files, uniform keys, a fifth absent. Figures are
nanoseconds of the thread's CPU time a key, the median of 60 turns. The machine was heavily loaded, so they are several times
a quiet one's, and differences under a tenth are noise.

| Variant | Bytes a row | Base alone, 1 key | 100 keys | With 8 runs, 1 key | 100 keys |
|---|---|---|---|---|---|
| No checks (ff6b76a) | 30.0 | 845 | 264 | 946 | 304 |
| **64-byte buckets, komihash** | 31.5 | 889 | 332 | 1016 | 417 |
| 96-byte buckets | 30.3 | 894 | 357 | 956 | 422 |
| 128-byte buckets | 29.8 | 901 | 412 | 1100 | 510 |
| CRC-32C | 31.5 | 926 | 329 | 1010 | 396 |
| XXH3 | 31.5 | 815 | 310 | 938 | 380 |
| Copied but not hashed | 31.5 | 778 | 287 | 915 | 359 |
| Filter words unchecked | 31.5 | 930 | 335 | 1033 | 403 |

So the checks add a quarter to a third to the probe of a batch, before any network cost. Single keys paid under a tenth here,
and 23% with 200,000 rows. XXH3's lead was gone in that second run, so the hash that keys already use stayed. The cost of
building was within the noise: 30 and 33 ns a row in one run, and 33 for both in another. The first harness ran each variant
in its own process, and its results were useless: the load moved more than the variants did.

## Reasoned

- *Buckets are counted by bytes.* With three rows to a bucket, a lookup of a wide row would copy and hash four on average.
  The count follows from the file's length, so a ranged get still needs no header.
- *The salt is in the reference.* A check must fail in another file, and the next upload of a table often has the same keys at
  the same offsets. The file's checksum can't be the salt, because it covers the checks. Its address can't, because files move.
- *A check for each filter word* costs a byte a row in runs. Sixteen bits inside the word would pass one damage in 65,536, and
  a verified copy on the heap would grow with the runs. Committers cache pages of words without their checks.
- *A failed read reloads the whole copy.* An unreadable page is an asynchronous error that names no file, and loading already
  verifies every file and fetches only the bad ones.
- *No scrubber and no polling.* Damage that nobody reads harms nobody, and the store has the truth. The price is that it is
  found late: the first `inspect` of a damaged copy gets no answer from it, and starts the repair.

## Tests

`DamageTest` flips every byte of a base and two runs under an open view, and zeroes, moves and swaps entries and pages.
`RangedReadsTest` flips each byte of a file in a pack but for its header and trailer, which ranged gets don't read. The
simulation's rot now changes real bytes. `valueThatChangesUnderACopyIsNeverServed` does it to a running cluster, leaving size
and time alone.
