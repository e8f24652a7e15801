# Layers, and the seams for the work after 0.2.0

A model did this work and wrote this page.

## The problem

All 15 packages of the engine were one import cycle, and 97 of its 280 files took `Node`, a record of 16 services. The upload path, the copies and the
membership were about to be rebuilt at once, and each of them reached all the rest. The command line also held the benchmarks and the node's `main`,
and the server held the file readers.

## How the order is enforced

| Option | Why or why not |
|---|---|
| A Maven module for each layer | The compiler would enforce it, but some forty modules would each need a build file, and tests share fakes across them |
| ArchUnit's rule against cycles alone | It allows any order, so the first careless import would decide it |
| **One order for all packages of all modules, in `LayersTest`** | Chosen. It is ten lines that a newcomer can read as the map, it implies that there is no cycle, and a new package fails until it has a place |

The test is in `bench` because that is the one module that sees all others.

## The move

A throwaway script moved the classes and rewrote the imports, so that it could be played over bug fixes that were under way. First, one commit took out
the references that would have pointed upward: messages that were nested in their handlers, spans and byte order that were part of the keyed file, and the
readers' threads, which they now get from the node.

The price of subpackages is visibility. 319 members that were private to a package became public, since their users are now in another. They were found from
the compiler's errors, so none was widened needlessly. Java's modules would hide them again, but only between jars.

The first plan had `admit` above `catalog` and no `task`. The built order has `task` and `admit` below `cluster`.

## The seams

| Seam | Before | Now |
|---|---|---|
| `UploadPlan` | Flags for replace, merge, `as_edits`, dry run and restore, tested on 69 lines | A sealed type, derived from the upload's stored record, which therefore didn't change. `UploadChecks` has the refusals, `UploadColumns` the columns, and `NextFile` builds the file |
| `CopyState` | Five flags in `Copy`, and six jobs in `Copies`, over `Node` | `Empty`, `Loaded` or `Withdrawn`. Following, loading, readiness and freshness have a class each, and the package doesn't import `Node` |
| `Holders` | `holders()` read in 21 files | One class answers who holds a table, and who holds its file. Shards will change only the second answer |

A dry run is a field of a plan, and not a plan of its own, because it must take the same steps as the upload that it predicts. `same_as` is no plan either:
it says where a replace's rows come from, not what the replace does.

`Base`, `Snapshot`, `Commit` and `FileLayer` have tagged fields.

`RowStack` came later, as the one way to read a file's rows.

Not done: tagged fields in an entry, the pools of large buffers, the one hedged call, and types for version, revision and generation.

## What it cost the main job

`bin/almanac bench replace --copies-dir /dev/shm` at full size, on a 32-core machine that ran nothing else, in turn with b63df09d. ae91d5b0 has the layers,
the three seams and the first fixes of known bugs. No run had a wrong answer.

| | Seconds to live, in their order | Median | Runs within the guards |
|---|---|---|---|
| b63df09d | 23.5, 15.9, 13.9, 15.7, 14.4 | 15.7 | 0 of 5 |
| ae91d5b0 | 16.8, 14.8, 14.6, 15.3, 13.2 | 14.8 | 2 of 5 |

So it is no slower, and the difference is inside the noise. The machine's host was busy: in eight of the runs its processors waited 70 to 540 s in all for the host's.
