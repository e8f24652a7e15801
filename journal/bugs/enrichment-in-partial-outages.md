# A client with local tables misjudges an outage that is only partial

Names: user4-1, test-clients-1, test-clients-2
State: open

## Who found it

Independent testers, which are models.

## How it showed

- **user4-1.** With only the pointer service down, each event of an unknown tenant held an enricher for its whole deadline of 2 s. In a whole outage such events fail at once.
- **test-clients-1.** The client reached only HTTP, and one tenant was over its `keys_per_second`. Every tenant's lookups then failed with "No node answers".
- **test-clients-2.** The client's own zone was down, and the other zone's node restarted. Lookups of tables that weren't local failed for as long as the client's zone stayed down.

## Cause

All three were read from the code.

- `OutageWatch` takes any reply over RESP for the end of an outage, and nothing remembers that a tenant's lookup has just failed.
- `HttpCarrier.noteResult` takes a 429 for silence, and the throttled tenant gets each trial.
- During an outage only `Lane.callNodes` opens links, and only to the nearest nodes.

## Fix

None was tried.

## Test

`PartialOutagesTest` has a test for each, which is expected to fail. That of test-clients-1 shows the throttled tenant's own false outage, which is what fails the others.
