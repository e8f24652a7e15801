# A large lookup is taken for an outage

Names: try-client-8
State: fixed

## Who found it

An independent tester, which is a model.

## How it showed

On a healthy cluster with one serving node, a client with local tables failed 11 to 21 of 30 lookups of 10,000 keys with "No node answers". 0.4.0 does too.

## Cause

`OutageWatch` took 35 ms without a byte from any node for an outage. A node can be silent for that long while it works on a large lookup, and a ping would wait behind that.

## Fix

A model fixed it. While a node owes the answer to a lookup of over 256 keys, silence counts only after a quarter of the deadline, as it does over HTTP.

The rule counts keys, not bytes. With 5 MB in 250 rows, none of 30 lookups failed. A pause of all nodes for over 35 ms is still an outage for smaller lookups, as the promise of 50 ms demands.

## Test

`PartialOutagesTest.silenceOfANodeThatWorksOnALargeLookupIsNoOutage`.

## Cost

If all nodes freeze or are cut off while one owes such a lookup, the lookups of that first half second wait until it is over, and not for 50 ms. Nodes that die close their connections, and are noticed as before.
