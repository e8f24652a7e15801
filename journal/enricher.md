# A ready stage for pipelines

Written by a model, on three to six cores of a machine that eight others were loading. [Local tables](local-tables.md) has the store that this builds on.

## The problem

Local tables existed, but each pipeline had to write its own stage, and `getAll` made a `TableName`, a `Query`, a list and a `Rows` for every key. The Kafka example could be used once in a topology, dropped headers, and did 540 events a second under Kafka's default guarantee.

## The API

| Question | Choice | Why not the other |
|---|---|---|
| How does one lookup use another's answer? | `thenLookUp` takes a function of the event so far | A pair of names, "this column of that lookup", can't make a key of several cells. The price is a round trip for each such lookup when tables aren't local |
| How is an answer named? | By a string | Typed handles must survive Flink's serialization, and the command line has only names |
| A column that a tenant lacks | Null | `Rows.value` throws. One tenant's rename would then stop everybody's pipeline |
| A lookup that failed | Reading it throws, and a lookup that needs it fails alike | Null would pass for a missing row |
| What becomes local? | The tables that events use, and the list of a tenant that lacks one | `keepLocal` for each tenant would fill the budget with tables that the plan never reads |
| 35 ms of silence | It asks again until the silence is as old as the deadline | Failing at once marks events whenever a lone node pauses. Always waiting costs 2 s for each batch of an outage |

**Kafka Streams** commits offsets whenever a processor returns. The example therefore kept waiting events in a store, which was safe only in a transaction, and was the cause of its other faults. The only hook before a commit is an internal interface of stores. With local tables a batch matters little, so the stage holds nothing back and has no state.
**Flink** has such a hook, so its operator gathers batches and empties them before each barrier and watermark.

## Where the time went

`bench enrich` has 3,000 tenants with 552 rows each, and four lookups for an event. Almanac's process takes 4,000 edits a second, and Hollow's none. Each figure is all of a process's processor time, on one enriching thread. The machine's speed drifted by a third between runs, so read the ratios.

| Step | Times Hollow, tenants alike | Tenants by Zipf's law |
|---|---|---|
| Answers in arrays, and one search for all of a tenant's tables | 1.5 | 1.3 |
| An edit keeps its segment's buckets. Rows are copied while they are in the cache | 2.2 | 1.6 |
| Short keys are compared as one word, and addresses parsed in one pass | 2.2 | 1.8 |
| The tenants' names are fetched together. Five turns of 2 s, where the others had two or three | **2.7** (2.4 to 3.0) | **1.8** (1.6 to 2.0) |

In that last run Almanac did 633,000 and 499,000 events in a core's second, in 29 bytes a row against Hollow's 36. Hollow has the easier job: one column, and each address's range given.

I had expected the first step to be enough, since an experiment without a feed had shown 2.5 to 3.9. The profile showed two things that it lacked.
Following took a third of a core, mostly because an edit hashed every row of its segment twice; it now takes about 0.15. And a value was decoded after the whole batch had been found, when its table's head and segment had left the cache: that was a quarter of the time, and is an eighth.

What stands in the way now is memory. A sixth of the time is the stalls of `LocalProbe.find`, for the event's key and the row's bucket. A fifth goes to finding the tenant and its tables' images, and a tenth to the feed. Under Zipf's law Hollow's misses shrink, while Almanac has already overlapped its own, and pays for the same edits.

## A minute's outage

`experiments/enricher/outage` sends 20,000 events a second through Kafka Streams, with five lookups each in 12,000 tables and no `keepLocal`. One of the five is of a table that no tenant has. All nodes are killed for 60 s. After 25 s the pipeline is killed too, and another starts from its folder.

No event failed or was wrong, and the slowest took 57 ms while the cluster was down. The new process answered 4.7 s after the kill.

**The trouble came when the cluster returned.** Every table was stale, so by the contract of `Lookups` each lookup turned to the nodes, one round trip at a time, just as those were loading 12,000 copies. The pipeline fell to 270 events a second and 9 s behind. A thousand such processes would do that to a cluster that has just started.
An enricher now keeps to its stale tables until they have caught up, for as long as the outage lasted and at most 30 s. In a second run the slowest event then took 0.8 s, while the nodes started on the same cores, and all were fresh within 5 s of the first.

## A tight budget

`experiments/enricher/budget` keeps a table of 94 MB in a budget of 130 and a heap of 200. Through a whole replace, one of a twentieth of the rows, and two while the process was frozen, the count never passed 128 MB. The heap stayed within 33 MB of the count, as it was before the table came. Lookups used the network for about 2 s each time, and none failed. The node held 22 MB of frames for the frozen follower.

## In the checker

The checker's local client is a real process, which is frozen, killed, and restarted from old and torn files. Others run through purges, tenants' deletions and revocations. Seeds 1, 13 and 14 ran to their ends, with four faults each on three nodes, and broke no promise. In the last two, 2,508 answers came from local tables, 220 of them stale.
Seed 11 was stopped after two faults, with no wrong answer among 2,277 local ones. Seed 12 was lost: I changed the checkout under it, so a restarted node ran another build. Its probes of folders had passed.
The client's connections were never cut while it ran, since that needs `check-hosts`.

## What is left

- 2 million events a second are not shown. Four threads did 1.7 million and five 1.3, on six cores that the cluster and others' builds shared.
- Under Zipf's law the ratio is short of two.
- A Kafka pipeline with no folder and no `keepLocal` starts slowly, since each table's first lookup is a round trip: 170 to 1,600 events a second for the first 10 to 15 s above. A table that never fits stays that slow.
- A process that starts from its folder when the nodes are already back has seen no outage, and asks them until its tables have caught up.
- Only a client's first `Lookups` with local tables has the fast way.
