# A client with local tables misjudges an outage that is only partial

Names: user4-1, test-clients-1, test-clients-2, test3-clients-7
State: fixed

## Who found it

Independent testers, which are models.

## How it showed

- **user4-1.** With only the pointer service down, each event of an unknown tenant held an enricher for its whole deadline of 2 s. In a whole outage such events fail at once.
- **test-clients-1.** The client reached only HTTP, and one tenant was over its `keys_per_second`. Every tenant's lookups then failed with "No node answers".
- **test-clients-2.** The client's own zone was down, and the other zone's node restarted. Lookups of tables that weren't local failed for as long as the client's zone stayed down.
- **test3-clients-7.** The first lookups of a client that reached only HTTP failed on a healthy cluster, since it declared an outage 70 ms before it tried HTTP.

## Cause

These were read from the code.

- `OutageWatch` took any reply over RESP for the end of an outage, and nothing remembered that a tenant's lookup has just failed.
- `HttpCarrier.noteResult` took a 429 for silence, and the throttled tenant got each trial.
- During an outage only `Lane.callNodes` opened links, and only to the nearest nodes.

## Fix

A model fixed them.

- `Stalls` remembers the tables whose lookups have waited a whole deadline in vain. Their later lookups get one round of the copies and 40 ms, while one lookup in the background waits in their place. Events may name ever new tenants, so once two tenants' unknown tables have stalled, the rule holds for all unknown ones. It first held for all tables, which [failed lookups in healthy ones](stalls-fail-healthy-tables.md). A single tenant's trouble changes nothing for the others.
- Over HTTP, a refusal for a quota or for a version counts as an answer, since it shows that a copy is there. A trial asks up to eight tables. When one table is unavailable, the last that answered is asked in the place of a ping. A client that has never had a link gives HTTP one try before it declares an outage.
- In an outage the client dials nodes of all zones of its side.

Counting every reply over HTTP as an answer was weighed. Nodes that only pass lookups on would then take the whole load while no serving node is up.

## Test

`PartialOutagesTest`. Its first three tests were expected to fail.

## Cost

The first two tenants that stall still wait 2 s each.
The first lookup of a client that has a placement but has never had a link may take 0.1 s to fail, or 0.5 s if HTTP has frozen since.
