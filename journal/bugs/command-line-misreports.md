# Ten misreports of the command line

Names: clients-8, conn1-5
State: fixed

## Who found it

An independent tester, which is a model. A model worked on it.

## How it showed

An unusable state folder hid a commit. A key repeated in another part named a wrong line. `--json` dropped remarks. `delete T -host1` exited 0. The advised `--comment=--` was rejected. An export made a read-only file writable. A full quota read as no answer. Commands without `--idempotency-key` advised it. `export -o /dev/stdout` added a line to the CSV, and erased a file that was appended to.

## Cause

Each was a slip of its own, in `Bookmark`, `LineMap`, `Output`, `Main`, `LayoutOptions`, `ExportCommand`, `UploadCommand` and `Failure`.

## Fix

Each is mended where it lay. A full quota in an upload in parts exits 5. An export to a descriptor's path appends.

## Cost

With `--json`, standard error may now have remarks. `-h` joined with other letters is a usage error.

## Test

In `UploadTest`: `anUnusableStateFolderHidesNoOutcome`, `aKeyRepeatedInAnotherPartNamesTheFilesOwnLines`, `wordsWithDashesAreNeverMisread` and `anExportLeavesItsTargetAsTheUserSetItUp`. The quota's exit code and the advice have only the testers' scripts.
