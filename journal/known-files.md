# Files whose age or origin the cluster can know

A model designed and built this. No new option was allowed.

## The problem

Two rules rest on what a file's bytes don't tell. An export that is sent with the nightly job's token looks like the source taking over every edit ([audit-6](bugs/audit-6.md)).
A file that is older than `merge_hours` looks as new as its upload ([audit-1](bugs/audit-1.md)).

## Recognising an export

| Option | Why not, or why |
|---|---|
| A file that agrees with all edits is an export | So does a source that takes over a table's only edit, which must settle it |
| No file agrees with an edit that has been exported | The edits of a table that anybody follows by exports would never settle |
| The rows come in the table's own order | It would also find changed exports. But a source that was once filled from an export keeps that order for good, and a spreadsheet's sort loses it |
| The digest of the first MiB | A large table's export may begin just as its source's file does |
| The digest of the whole file | Chosen. [A file that is cut into parts](bugs/try-stores-2.md) is known by the sum of its rows' text |

The builder hashes an export as it sends it, and enters it in the map's `exports/` before the reply ends. An upload with that digest meets the edits as nobody, and with hours that never pass.
The table's outcomes could hold any number of digests. But each export would then be a commit that needs room in the store, and would be forgotten after two days.

An export of under 12 rows isn't entered. A source's file that has taken over the edits has the same rows, and in one of n! cases the same order and so the same bytes. With two rows, every other such file would fail to settle its edits.

## A file's age

| Source of the age | Used |
|---|---|
| The export's version | Yes. The record has the time of its last merge |
| A bucket's listing, or `Last-Modified` | Yes. The sync adds the age, by the source's own clock, to its `if_source` |
| A declared `base` | It already keeps all later merges |
| The time of a file on the client's disk | No. It would need a new field in the request, and copies, archives and images set it to now, to 1980 or to 1970 |

The hours count back from the writing, and don't end there, because a job reads its rows before it writes them. A server that gives every file one ancient `Last-Modified` makes merges stand for good.
That loses nothing, each pass reports the kept rows, and `overwrite_merges` ends it.

## What no fix can reach

A changed export and a source's file that has taken over the edits can be the same bytes under the same token. An old file and a new one can be the same bytes too.
The promises ask for opposite outcomes in each pair, so only the sender can tell them apart, with `base`, `as_edits` or `merge_hours`.
