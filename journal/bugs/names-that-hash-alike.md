# Some table and column names made backups unreadable, and failed other tenants' edits

Names: backup-3, leads-5
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

With 1,000 tables named like `tenant-007/skus-042`, `almanac backup` exited with 0, and `--verify` and `recover` then died with Jackson's
"Spill-over slots in symbol table". That file also kept the folder's other backups from being recovered. With two tenants' tables of 400 columns named like
`availability_ams_fra_lhr_jfk_sin_syd`, the second tenant's edits got 503 on every try.

## Cause

Jackson keeps the field names that it has read in one table for each mapper, and throws when too many collide. Its hash only adds up a name's groups of four bytes after the
twelfth. The keys of the map and the names of columns are field names in CBOR and JSON. A backup was never read before it got its name, and the folder's listing let this exception through.

## Fix

The table of names is off in `Cbor`, the client's `Json`, the audit log's reader and the command line's `Trees`. Only readers changed, so stored backups open and fingerprints are as before.
Turning off only `FAIL_ON_SYMBOL_HASH_OVERFLOW` was dropped untried: the tester also saw an `ArrayIndexOutOfBoundsException` in the table's rehash.

A backup is read back whole before it gets its name. Any failure to read one file counts against that file alone.

## Cost

Each field name that is read is a new string, and a backup reads its own file once more. Neither was measured.

## Tests

`CborTest`, the client's `JsonTest` and `BackupFolderTest` failed before the fix. The audit log's and the command line's readers have no test of their own.
