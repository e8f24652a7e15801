# A large export wasn't recognised

Names: try-stores-2
State: fixed from level 7

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

`almanac export`, and then `almanac upload` of that file of 47 MB, overwrote a later merge, and the next nightly file settled an edit. It is a case of [audit-6](audit-6.md).

## Cause

An export was known by the digest of its whole file. The command cuts a CSV file of over 32 MiB into parts, each under a top of its own, and no digest of the whole follows from theirs.

## Fix

An export of CSV is also entered with the length and CRC-32C of its rows' text (`RowBytes`). The parser sums the same for each part that was cut from a file, and the sums add up wherever the cuts fell.
The table doesn't remember a recognised export as its last file, since a second upload would then send only the digest of its parts.

The command could have sent the file's digest instead. That needed a new field in the request, which 0.4.0 doesn't know, and a second hash of every large file.

## Cost

Each cut part gets one more CRC-32C, which was not timed, and its record grows by about 25 bytes. A file of the same length passes for one of the exports in at most 16 of 2^32 cases, and then settles no edit and keeps newer merges.
The header isn't summed, so a large export with renamed columns is recognised too.

## Test

`OldFilesTest.exportThatTheCommandCutsIntoPartsIsRecognisedEachTime`, which failed before the fix.
