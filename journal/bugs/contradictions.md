# The docs contradicted each other in thirteen places

Names: the contradictions of PROMISES.md
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

Each pair was read against the code.

| | Settled as |
|---|---|
| 1. `base` | It ends only the edits that the file contradicts. The OpenAPI file was wrong |
| 2. Limits and keys | They take a key. docs/quotas.md was wrong |
| 3. 404 | A node that can't tell never says 404. The contract has one exception, and BUGS.md says to leave it (reads-12): a lookup without a token is answered from what the node knows, and is labelled |
| 4. Edits without copies | Puts and deletes go on. Patches and conditions wait, which is [an open bug](patch-waits-for-an-index.md). Without builders, edits wait at 48 runs |
| 5. Edits that end by themselves | The stronger sentence was made true: no deletion is forgotten |
| 6. A `read` token | Every `GET` that isn't marked as the admin's. A `write` token may purge |
| 7. The temporary folder | The stronger sentence was made true: zstd loads from the node's folder |
| 8. A lost zone's copies | Made again only if three serving nodes are left |
| 9. Expiry | Versions expire up to a sixteenth late, and their bytes leave up to a quarter late |
| 10. Erased bytes | Within an hour, with the exceptions in docs/guides.md |
| 11. A lost leader | The election begins after 0.2 to 0.3 s. The changelog gave that as the time to a new leader |
| 12. Changing members | Swaps pause while a removed leader hands over |
| 13. A builder's disk | The tables that it has open, and Parquet files. Not the unzipped CSV |

## Cause

Changes rewrote one page and not its twin.

## Fix

The wrong sentence of each pair is rewritten.

## Cost

None.

## Test

None: only 5 and 7 changed code, and they have files of their own.
