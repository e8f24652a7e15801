# A client's first lookup ran out of time on a sound cluster

Names: first-lookup-paid-for-connecting
State: fixed

## Who found it

CI, in `ShardedLookupsTest`. A model traced and fixed it.

## How it showed

One run of three failed with "No copy of acme/big answered in 2000 ms". On three busy cores the first rerun failed too.

## Cause

The first guess was a floor that only a killed holder had reached. But that message means that no node refused, and that no connection failed. Timing every lookup showed that only the first was slow, well before the kill.

`openLookups` fetched the placement and connected to nothing. So the first lookup's deadline covered all that is done once. Stack samples of one that took 1.8 s gave 1.0 s for loading Netty in the client,
0.5 s for the nodes' answers to their first RESP connection, and 0.3 s for the lookup, in which the nodes first connect to each other.

## Fix

`openLookups` connects to up to three serving nodes, and waits for the first.

With three more busy processes, the first lookup then took 0.7, 1.0 and 0.7 s, and the opening 2.7 to 3.7 s. No other lookup took over 0.25 s. A node's own first lookups still pay for loading its code.

## Cost

`openLookups` takes longer by what the first lookup took before, and by half a deadline if those nodes are silent. Each thread may keep three connections that it doesn't need.

## Test

`LookupsTest.firstConnectionIsMadeBeforeAnyLookupsDeadlineRuns` of the client. `ShardedLookupsTest` is unchanged.
