# A file that the Java client cut was known by its length and CRC alone

Names: java-upload-known-by-crc
State: fixed

## Who found it

A model, by reading. Another model showed and fixed it.

## How it showed

Another file with the same length and CRC-32C, under the same key, was called saved.

## Cause

The cluster sees only the parts, so it has no digest of the whole file.

## Fix

The client states the file's SHA-256 digest to `POST T/cuts`, and the key's outcome keeps it. Outcomes of earlier clients keep their CRC for the day that they last.

The command line's own records still know content by two CRCs, 64 bits in all. They never leave the user's machine, and a record of the last release must still match.

## Cost

A CSV file of 32 MiB or more is hashed, on up to eight threads, before its first part leaves. An open upload's record has one more optional field.

## Test

`ClientOnClusterTest.fileThatIsCutIsNotTakenForAnotherWithItsLengthAndChecksum`. It passed with the fix taken out, since its rows were so wide that the file was never cut. With narrower rows it fails.
