# Fresh seeds of the story of columns

Written by a model, on two cores of a machine that it shared with other work.

## The problem

CI draws new seeds of `SimulationTest.promisesHoldWhileColumnsChange`. Two earlier failures had been guarded in the test without being traced, and either might have hidden a wrong answer.

## The two guards

Both had one cause, in the story. To reuse an idempotency key, it adds a row to a file, and gave that row the columns `a` to `d`. The header may also have a name that an undo made up, such as `a (added since)`.

| Guard | What showed the cause |
|---|---|
| `Csv` sent a missing cell as empty | In seed 214 the only row without a cell was that added one |
| `Gates` skipped a missing cell | Without that filter, the same row of the same seed throws. No record names the earlier guard, so that this is the one is my inference |

The row now takes the header's columns, and both guards are gone, so a missing cell fails the test. That broke one fresh seed of the twins, whose rows lacked the same names. They now get empty cells where they are made.

## What fresh seeds found

| Seeds | Played on | Failed |
|---|---|---|
| 70, from 7001000 | The story and the engine as they were | 1 |
| 70, from 7002000 | With the client that sends old files | 4 |
| 235, from 7003000, 7004000 and 7005000 | With the three corrections of the model. The last 40 or so had the last fix too | 1 |
| 34, from 7006000 and the clock | With all of that, and the others' changes until then | 0 |

| Seed | Whose error | Cause |
|---|---|---|
| 7001007 | The engine's | [An export was read across a drop](bugs/old-file-read-by-new-names.md), with one name twice |
| 7002008, 7002069 | The model's | A merge brought or took a row while a column was removed. The model went on comparing that column's edit with the cell from before, and saw a clash where the file had not changed |
| 7002014 | The model's | An undo took back only a name's spelling, from `d` to `D`. The model knew names in lower case, and wanted a refusal |
| 7002061 | The model's | A repeat came between a removal and its undo. The model forgot that a merge stood for that column. An edit hid the cell, so only a count showed it |
| 7003113 | The engine's | [An edit was presumed to be agreed](bugs/hidden-edit-presumed-agreed.md), and could be lost |

Another model then found that seed 12 failed. An undo of a table's first upload was rightly refused, since a merge had carried on that file's cell while its column was removed. The model now allows that refusal.

Each failed seed was played again with its fix on the engine that it had failed on, since any change of the engine changes what a seed meets. No other model has checked these corrections.
With six failures in 409 seeds, and none of their causes found more than three times, more may remain.

## Wrong guesses

- While tracing 7002008, I saw that an empty edit might be presumed agreed, and took that for too rare and too mild to fix. Two seeds met it within half an hour, and it could lose an edit.
- The auditor compares each version's rows with the model's, but not its file. So an error in a file's cell can hide beneath an edit for a long time.

## Purges of removed columns

At b5e779321, seeds 0 to 9 met a purge of a removed column only once, so I feared that the test would run out of seeds. I suspected that the old files' open uploads held up the purges.
`experiments/columns/old-files-without-purges.patch` keeps the two apart. Another model then played seeds 0 to 89 with and without it, on the engine of 70acd424e. None failed.

| | Without the patch | With it |
|---|---|---|
| Seeds that met `purged columns` | 22 | 23 |
| Seeds that met `ambiguous names` | 36 | 26 |
| Seeds that met `upload over a column` | 82 | 81 |
| Seeds that met `columns ok` | 90 | 90 |
| Runs that would run out of seeds, of 20,000 drawn from those | 12 | 5 |

So the first ten seeds were unlucky, and the patch makes one case rarer for little gain in the other. It was not taken. On that engine, seeds 0 to 14 meet every case often enough, whatever the fresh ones meet.

## For whoever plays many

A seed took 5 s on average before, with the optimizing compiler. With the new client and without that compiler it took 10 to 13 s, and one took 128. A process keeps memory from each simulation, and 2 GB were full after 70 seeds. Start a new one after about 30.
