# The examples lost events

Names: r1-client-1
State: fixed

## Who found it

Independent testers, which are models. A model fixed it.

## How it showed

The Kafka Streams example lost an event in a crash while the output's broker was away. By reading: it restored a null key or value as the text `null`, and a line that isn't JSON ended the other two examples.

## Cause

An event left the state store and went to the output in two writes, which nothing orders under `at_least_once`, and its offset was committed already.

## Fix

Events wait only under `exactly_once_v2`. Otherwise each is looked up at once, since a processor can't learn when its output is safe. Stored events have their lengths, and events without a value pass. The other examples pass such a line on.

## Cost

No batches under `at_least_once`.

## Test

`bin/test-clients` runs `Batches` under both guarantees, and the other two on `examples/events.jsonl`.
