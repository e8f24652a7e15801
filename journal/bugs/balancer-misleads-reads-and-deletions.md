# A balancer with an empty server in its pool misleads reads and deletions

Names: balancer-misleads-reads-and-deletions
State: open

## Who found it

A tester, which is a model, by reading, beside [the edit that such a balancer lost](oper4-1.md).

## How it shows

A get, the look at the mark and the second get fall on the empty, the real and the empty server, so a sound object is called missing. Its table may then get `table_damaged` while the empty server is in the pool.
By the code, a deletion can be confirmed in the same way and a listing can come back short, so an erasure may count as done too soon.

## Cause

As for puts: several answers are taken for evidence of one server.

## Fix

None was built. A miss could be proved as a put is, by a stamp and one listing. But then no miss could be told with keys that only read, or on a full bucket. A listing would need a stamp in each page, which objects of earlier releases lack.

## Test

`BrieflyEmptyBucketTest.balancerThatTakesAnEmptyServerInTurnHasNoObjectCalledMissing`, which is expected to fail.
