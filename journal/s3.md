# S3 under the load

The adapter had passed its contract and a replace of 20M rows. Two things broke when more was asked of it.

**A request for each commit and copy.** At 1,500 edits a second on eight shared cores, the serving nodes and SeaweedFS spent all their
time on gets, and thousands of lookups with a version were refused. The own store batches such reads, and S3 has no batch. But the commits
of one moment lie in one pack, so gets of one object within a millisecond and a megabyte now share a request. Reading whole packs into a
cache would have wasted most bytes on a node that holds few of the tables (reasoned). The failing run was not repeated under the same conditions.

**Replies that are cut short.** The checker found that the HTTP client takes a cut among the headers for their end. A listing then came back
empty, which could mislead the cleaner. A reply must now declare its end, a listing whether it is whole, and a ranged get its range. The
test for that found two more: a cut in a body of XML, and one inside the digits of a length, both came out as internal errors.

## The main job

One run at commit a2f8c83 on an otherwise idle 32-core machine, with SeaweedFS on loopback and on the machine's disk, at its default of
not syncing, and three copies on a RAM disk. Under the full load on 100,000 tables, 300M rows were live in 22.2 s, with no failed request and
none of 48M answers wrong. The guards were missed: lookups' p99 was 9.1 ms, and edits were visible in 371 ms. Compression and the S3
server take cores from the lookups, and packs queue with the data files in one server, whose writes we can't pace. Both are reasoned.
