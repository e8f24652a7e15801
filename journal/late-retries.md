# A key is honoured before anything else

**Problem.** A part was sent, corrected, and then its first request came again: the table got the wrong rows. An undo that was retried
within its window got 404, because its upload had been forgotten first. Both were decided on a builder, and keys were looked at only by
the committer. Going through every write found more of the kind:

| Write | Before | Now |
|---|---|---|
| A part | No key at all | Its rows and a sum of its bytes are the key's outcome |
| Commit | The key was bound first, but not to the outcome. After `missing_part`, a late twin froze the upload | The refusal or the freezing is the outcome |
| Undo | Looked up the upload first. A 409 for an open upload wasn't kept, so a late twin undid it | Refusals go through the key |
| Abort | No key, so a used one still aborted | The end is the outcome |
| Making a table, opening an upload | A full quota answered 507 before the key was read | The key is read when such a check fails |
| A tenant's limits | No key: a late retry undid a newer change | Recent keys are kept in the limits' record |
| Edits, drop, settings, replace, restore, tokens | Already right | |

**Options.** Keeping a part's keys in its own record needs no committer, but that record goes with the upload, so a retry after the commit
would get `upload_closed` for a part that was saved. Binding the key and then changing the record, in two swaps, leaves a gap in which
a twin acts. Chosen: one operation, `Settle`, which saves an outcome and changes records in one swap unless the key has an outcome. A
part now costs a read of the outcomes and a commit round, where it cost one swap. That was not timed.

**The sum** is of the bytes as they were sent, not of the unzipped text as for `replace`. A retry must be recognised after the upload's
record, and with it the options for reading the file, are gone.

**A wrong guess.** The test first waited 30 hours for an upload to be forgotten, and it never was. An expired outcome goes only when its
run is merged or has expired whole, so the fault needs a table with edits.

429 may still come before the key. It leaves the outcome open, and a look at the key is work that overload must be able to refuse.
