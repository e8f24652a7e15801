# Kafka Streams and Flink through faults

The fixes of [partial outages](bugs/enrichment-in-partial-outages.md), [the folder](bugs/local-tables-missing-in-an-outage.md) and [Flink's client](bugs/flink-keeps-its-client.md) had each been shown alone. A model ran them together under real pipelines, with `experiments/enricher/faults/run`.

## The run

Almanac had one serving node, and one node with all other roles. A Kafka 4.1 broker, each Kafka Streams instance, the producer with its consumer, and each Flink 2.2 cluster were separate processes, with the published jars. Each Flink cluster ran in one process, and enriched in two tasks. All shared four cores of a machine whose load was over 100.

Each pipeline got 500 events a second, with two lookups in a row, over 21 tenants whose rows name their tenant and key. One event in 50 was of a tenant that never existed, each of another. One tenant had no events from before the rotation until the whole cluster was down, so only the folder's names could bring its tables back.

Every event was checked. Only an unknown tenant's event might fail, and only in an outage or in the 5 s after it.

## Results

Kafka Streams passed 72,338 events and Flink 76,191. None was missing, repeated or wrong, and no event of a tenant that exists failed.

A pause is the time between two events that come out. A delay is the time from an event's being due to its coming out. Flink's pauses were never over 0.14 s, but one task hides the other's, so its delay says more.

| Phase | Kafka Streams: longest pause | Longest delay | Flink: longest delay |
|---|---|---|---|
| No fault | 0.12 s | 0.14 s | 0.13 s |
| A table is dropped | 0.12 s | 0.12 s | 0.13 s |
| The token is rotated. Kafka Streams restarts, and Flink doesn't | 0.6 s | 0.6 s | 0.2 s |
| The pointer service is killed, for 20 s | 2.1 s | 4.0 s | 4.0 s |
| The serving node is killed too | 2.0 s | 2.1 s | 2.1 s |
| Overlapping restarts in that outage | 2.0 s | 2.7 s | 3.4 s |
| The cluster starts | 0.4 s | 0.6 s | 0.4 s |
| The pointer service is frozen, for 20 s | 2.0 s | 4.0 s | 4.0 s |

The delays of 4 s are the deadlines of the first two unknown tenants, one after the other. Those of 2 s are the one deadline for which an enricher waits when no node answers, which a new process waits for too.

## An earlier run

One whole run came before this one, also with no fault in any event. Kafka Streams paused for 6.6 and 6.7 s at its two restarts there, since an instance that closes stays in its group until its session of 6 s has ended. The harness now has it leave the group. With Kafka's defaults, expect that pause to last for the session's timeout.

The code before the fixes was not run in this harness. Nor were several serving nodes, `exactly_once_v2`, or Flink with separate task managers.
