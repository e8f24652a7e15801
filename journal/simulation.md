# The seeded simulation

## The problem

The promises fail only in rare orders of events: a swap that lands late, a writer paused past cleaning, twins under one
key. Tests on real processes meet few such orders, and can't repeat one.

## How it works

Seven real engines run on fakes of their ports (`engine/src/test/java/almanac/engine/simulation`). Tasks are virtual
threads that pass one baton, on a simulated clock. `Weather` draws the small faults and `Nemesis` the large ones.
`Model` and `Meeting` are the documented rules on plain maps. `Aftermath` checks that all comes to rest.

    mvn -B -pl engine -am test -Dtest=SimulationTest -Dseeds=100-199 [-Dsimulation.verbose=true]

## Choices

These were reasoned; the alternatives were not built.

- **The order of commits comes from the pointer store, not from a search.** Each request has a token of its own, and a
  commit lists its tokens in order. `Auditor` replays them in the model as the swap applies, so a wrong commit fails at
  that moment. A search for a valid order would grow with the batches and with every open outcome.
- **A refusal must have been true at some step** between the key's first use and the reply.
- **A crash abandons its tasks.** Unwinding them would run `finally` blocks that a real crash doesn't.
- **A warning in the engine's log fails the seed.** That alone found two of the bugs in [bugs.md](bugs.md).
- **Hours pass by pausing all nodes.** A day of pings would take minutes; with pauses the test of the idempotency window
  takes about a second.

## What was run

A seed took about 0.3 s of one core on a heavily loaded machine (480 seeds: 274 s of CPU time).

| Seeds | Engine | Failures |
|---|---|---|
| 0 to 2,399 | Before most fixes | 5 unbounded runs, 1 dry run, 2 mistakes of the model about ETags |
| 2,400 to 6,399 | With the bound on runs | None |
| 10,000 to 20,399 | With five fixes more | 1 wrong 422, 2 mistakes of the checker |
| From 30,000, stopped near 36,000 | With that fix, and backups | 5 reads of a gap in a segment |

The last fix was followed by only a short run. Why the gaps showed in the last range alone is not known.

## Planted bugs

| Bug | First seed to fail, from 0 | What failed |
|---|---|---|
| Packs of an open claim are folded | 0 | A saved file is cut short |
| An unknown swap counts as applied | 1 | A refusal that nothing justifies |
| A patch just after the base is dropped | 1 | Saved rows differ from the model |
| Edits don't look up their key | 2 | Two versions for one key |
| A retried upload takes a new base | 2 | The base |
| Staged files are never released | 2 | Local files are left |
| `stale` ignores the copy's own lag | 6 | A fresh answer is over 5 s old |
| Deletions that hide a row are purged | 9 | Saved rows differ from the model |
| The cleaner ignores pins | 14 | A pinned file is gone |
| A swap doesn't require its claim | None in 50 s | Only the directed test of a paused committer |

## What it doesn't cover

- The real adapters: Raft, the replicated store, the disk, CSV and HTTP.
- A lost message fails its call within 4 s, as over TCP. Merges have a timeout of an hour, so an adapter that never
  noticed a lost reply would hold a table's merge for that long.
- Puts never fail for lack of room. With three serving nodes, no copy is moved off a lost one. Backups, tenants and
  tokens take no part.

Seed 608,162 failed because its own reader was still taking an export, a piece a second, when the 75 s for records ran out. The pin was right, and the check
was wrong. Past that time it now excuses one pin for each export, until 2 s after its last piece. A first rewrite also cut the 75 s short for
other pins, and failed six sound seeds.

## Seeds 220000 to 221199

A model played them on 99f2d826, with and without purges: 2,400 stories, of which two failed.

- 220333 found [a scan that read released files](bugs/scan-reads-released-files.md).
- 220072 with purges used up the 10 million events that a story may have, after 25 s of its time. Its runs are split into hundreds of tiny files, and its clients were still being answered.
  With 80 million, tried once and not committed, the story ended and passed its checks. So it is long, and doesn't hang. The limit is unchanged.
