# Where the manual of 0.4.0 contradicted itself

A model listed 26 places where two pages of 0.4.0 disagreed. Another settled each by what the brief and the contract want. One was a bug in the product's files. The others were words, or had been mended with a bug.

| Subject | Settled as |
|---|---|
| No upload drops a saved write, but edits settle | The contract orders settling and `merge_hours`. Promise 1 now names both |
| No merge refuses a replace | Except under `on_conflict=refuse`, as the contract has it. The promises say so |
| `--overwrite-edits` ends all merges | Only those that the file contradicts. The command's help was wrong |
| A purge beside a review | It ends the review. The route's text and the page on erasing say so |
| Other erasures beside a damaged object | They stay pending, which is [an open bug](bugs/damaged-pack-holds-up-erasures.md) |
| Purged bytes in a remote zone that is cut off | The erasure is now pending until they are gone, and the hour is given with its conditions |
| A follower's purged rows | The page now leaves out hours without a builder or room. A full target is [an open bug](bugs/full-bucket-is-never-tidied.md) |
| Late requests and backups | Fixed with the lock files |
| Rules that changed without a level | The rule stands, and the page on formats says that the preview broke it |
| Every release reads all earlier data | Backups of any level, and folders one level at a time |
| Upgrades one node at a time | True from 0.4.0 on. The page on changes has the exception |
| Waits after a lost committer or leader | The measured second. The smaller figures were from calm runs |
| Edits never queue behind an upload | Their commits don't. A remote zone shows them once it has the file |
| Answers through any outage | Running nodes, for tokens without a lease |
| A file crosses once | About once, with the measurement |
| Lookups fail within 50 ms in an outage | The client's do. An enricher first waits, and the page links to that |
| Any node answers for any table | Lookups. `FOLLOW` needs a holder |
| Exactly a manifest's files | But for those that the user excludes |
| 413 or 429 for a request that can't fit | [A bug](bugs/many-edits-wait-for-their-own-body.md) |
| What a metrics token reads | Also all usage, as the contract orders |
| After a 422, nothing was written | By that attempt. Promise 4 now says so |
| Exit code 1 | Also a refused edit of `apply`, as the contract orders |
| Pages of `changes` hold whole commits | Without `rows` |
| A normalising proxy drops a table | It can't, since a drop takes a confirmation. The comment was stale |
| The proxies refuse exports that they would cut | [A bug](bugs/proxies-let-a-cut-review-export-through.md), now fixed |
| `on` in a delete column | It is taken. The command's help lacked it |
