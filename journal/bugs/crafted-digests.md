# A file that was crafted to have the last one's digest was never sent

Names: clients-11
State: fixed

## Who found it

The project's own records knew of the risk, and an independent tester, which is a model, built the files. A model fixed it, and found the same for edits and parts.

## How it showed

Two files differed in two characters and had one XXH3 digest. `almanac upload` of the second reported a new version, and the table kept the first one's value.
Under a used idempotency key, a crafted edit or part got the first one's outcome in place of 422.

## Cause

A file was known by its XXH3-128, a request by its XXH3-64, and a part by its length and CRC-32C. Collisions of all three can be written down.

## Fix

- Files are known by their SHA-256, at the server and in the client, which the command line uses. The web page sends no digest. A last file with an old digest counts as unknown.
- An outcome stores 16 bytes of its request's SHA-256, and a part's outcome the SHA-256 of the part as it was sent. Eight bytes would have fitted the old field, but collide after about 2^32 tries.
- Outcomes of earlier builds keep their digests, so the old hashes are still computed, and compared only with those. If `same_as` and a key's outcome have digests of different kinds,
  the reply is `file_unknown`, and the file then decides.
- A change of a tenant's limits keeps its old fingerprint: it holds only numbers, from the admin.

## Cost

On a busy machine, one thread hashed 1.3 to 1.5 GB/s with SHA-256, and 6.8 to 10.2 with XXH3 (processor time, four runs of 1 GB, a processor with SHA instructions).
So the serial step of an upload in one request gains about 0.7 s for each GB, or 5.6 s of one core for 8 GB, and such an upload can't pass about 1.2 GB/s. A part is hashed twice, as sent and unzipped, but parts run in parallel.
A client that asks about an unchanged file hashes it at the same rate. Whole uploads were not timed again.

An outcome has about 8 more bytes, in a new form; the old one is still read. A program that computes XXH3 for `same_as` now always sends its file.

## Test

`CraftedRequestsTest`, whose two cases failed before the fix, and `ClientOnClusterTest.aFileThatWasCraftedToHaveTheLastOnesXxh3IsAnotherFile`, which has the tester's construction and was not run before it.
`FrozenFormatsTest` retries writes against the outcomes of earlier builds.
