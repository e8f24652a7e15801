# Independent testing of 0.3.0-preview, and of its fixes

All testers and fixers were models. Testers worked on real processes, and didn't write the code. Each find has its file in [bugs/](bugs), under a name that begins with `r1-`.

## What was run

| Tester | Build | Found | Held |
|---|---|---|---|
| The core | 96c6bcdd | 4, all from hung, dead or full disks | Nine recorded runs, with about 597,000 requests and 123 faults, had no lost write or wrong row. Two were short of processor time. The record covered about 60 promises, not all |
| Clients, connectors and the page | 96c6bcdd | 8, three of them losses | 219,201 checked rows through the Java client and `export --follow` under faults. Two syncs on SeaweedFS |
| The operator's tools | 96c6bcdd | 5, all in backup and recovery | Upgrades from 0.1.0 and 0.2.0, restarts, drains, rotations, a forced start, killed recoveries and erasure |
| Fixes of columns and undos | dcfdc9ce | 4, three of them new | Duplicates behind merges, and renames across the upgrade |
| Fixes of members, floors and tokens | f4e6d97a | 2, both new | Two recorded runs, with 31,676 requests and 26 faults |
| Fixes of backups, erasure and quotas | f4e6d97a | 6, five of them new | Followers that mend their files, also after the upgrade |
| Fixes of sync, reruns, readers and the page | f4e6d97a | 5, three of them new | Old tags, keyed reruns, apostrophes and searches |

So the fixes brought 13 new bugs that testers found in half an hour each. The mends of those have had no tester.

## Changed tests

The testers judged the changed tests that they read to be as strict, with these exceptions:

- The changed copy of the script contracts-2 is weaker, since its writer ends after 30 s. It should also demand that no version was made.
- `FrozenFormatsTest` lets `bytes` differ after a recovery for every table. It differs for one, whose three runs of edits become one.
- The reference `LateUndo` shared a shortcut with the product, and so missed r1-vcol-1 and r1-vcol-2.
- `RetryMatrixTest` now expects a last file that goes in parts to pass by the rules of its opening. No tester has seen that change.

## Leads that nobody has traced

| Lead | Evidence |
|---|---|
| A store log with flipped bits vanished at a restart, perhaps taken for a torn write, and its table stayed damaged. 96c6bcdd does the same | Seen |
| A dry run or a refused first upload to a name that is no table leaves rows in the store, and a purge of that name gets 404 | Seen once |
| An accepted replace was refused for lack of room with one of four serving disks full, in a pointer outage | Seen once |
| After power cuts, 33 of 70 purges got 409, apparently for attempts that were settled | Seen |
| Lookups got `unavailable` or no reply just after load began, with no fault | Seen |
| A builder of 0.2.0 that missed the upgrade answered 503 without `needs_operator` | Seen once |
| An open replace with a large part gets `upload_closed` after two added columns, once the history has passed | Seen |
| The command line refuses a file of one column if a row like `(3 rows)` ends a part | Seen |
| Java refuses `Csv.of(stream)` on a resumed upload, even for a merge. On Java 17, `close()` doesn't end a running export | Seen |
| In merge mode, a source overwrites merges that are saved during sync's watch, against the manual | Seen |
| `clean` showed as a trouble just after a reboot beside a dead disk | Seen |
| A merge can hide a duplicate key in a replace that has a column which was added after its base | Read |
| A full backup target is never tidied. A follower's clock that jumps ahead deletes earlier points. A rerun of `recover` ignores `--set` | Read |
| Sync remakes a dropped table from an undone file. An invalid header may show its secret in sync's output | Read |
| A Java stream's retry may be called refused if its first attempt commits between two of its requests | Read |
| An earlier client's `where("name", "en:x")` may now match a column `name:en` | Read |
| Hung disks on all serving nodes may give the verdict `down` while lookups work | Read |
