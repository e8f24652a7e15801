# What the rerun of a command or a pipe is

Models wrote this page and the code. Its first two choices were both reversed: [the last section](#only-the-same-bytes-are-a-retry) has the one in force.

`almanac upload --from` knew its rerun by the output's bytes. A query without `order by` gave the same rows in another order, and they were committed twice.

| Option | Why, or why not |
|---|---|
| A fingerprint that ignores the order of lines | A column with the time defeats it |
| Always report the earlier outcome, and exit with 0 | Right for a replace, whose next run makes up for it. For a merge, a job would take its next changes for saved |
| Always exit with 8 if the output differs | Loses nothing, but stops a nightly job that follows the advice to run again |

So at first a replace reported the earlier commit without running the command, and a merge exited with 8 until `--restart`.

A bare pipe that was cut off was known by its first bytes, to keep its base. That guess was wrong for files that begin alike, and merges now stand against older files without it, so it is gone.
A pipe that brings all the bytes of an unsettled run still gets that run's outcome, as a file does.

## The command always runs

That choice took a scheduled job's next run for a retry. A replace then skipped that run's data with exit code 0, and a merge every few minutes failed for a day. Both jobs had worked with 0.3.0.

So the first option is built after all. The same rows in any order are a retry, and other output is a new upload, as it is for a file. A column with the time does defeat it, but that costs only a second commit of what the source has just said, under a base from before the command ran.
A replace keeps the merges in between, since they stand. A merge overwrites them where it has their keys, as the job's next run would.

- The bytes still decide whether saved parts are used again. Parts of two orders would lack some rows and have others twice.
- Rows end at line breaks outside quotes. Otherwise two cells that swap a line would look the same.
- Under `--duplicates first` or `last`, the order is part of the file.
- A format other than CSV goes in one request, whose outcome the cluster tells only to the same bytes. The same rows in another order exit with 8 there.

## Only the same bytes are a retry

Testers of 0.4.0, which are models, broke each guess that was left. One inch mark defeated the fingerprint of rows ([feed4-2](bugs/feed4-2.md)). A new run took a stopped one's base, and with it that one's names ([feed4-6](bugs/feed4-6.md)). Equal bytes under another name took an old place among the merges ([feed4-5](bugs/feed4-5.md)).

So the fingerprint of rows and the lending of bases are gone. Each record has the table's version from before its base, and the history tells whether others have written since. A run with other bytes takes its own opening, or exits with 8.

| Choice | Why |
|---|---|
| A `--from` replace that may have committed runs again | Merges stand against it, so it erases nothing. To refuse it would stop nightly jobs. It is refused where `merge_hours` is 0 |
| The record of a run that may have committed stays until a later run has | Deleting it once it was settled looked simpler. But the second run may be cut off too, and the third would then erase a merge |
| A file with other bytes is never refused, and only ends the earlier record of its path | The file was written anew, so it is the job's next one. A refusal under `--overwrite-edits` would stop a nightly job after any outage |
| The same bytes in a bare pipe are doubted only after another upload of this user's | A colleague's merge says nothing of whether the pipe is a retry |
| The history is read back for at most 20,000 commits | Beyond that the answer is "cannot tell", which exits with 8 |

`RerunMatrixTest` crosses seven ways to upload with four points of stopping, three kinds of bytes and five things that a colleague does in between. Its model demands one exit code and one table for each of the 420 cases.

It costs each upload one more request, for the version. Reordered output may commit twice, and a cut `--from` loses its base.

## What is known, and what is refused

A tester of that change, which is a model, showed [seven more bugs](bugs/try-reruns-1.md). Six were of the command, and in each it had put a guess in the place of a fact. Three rules end them.

| Rule | The guesses that it ends |
|---|---|
| A record ends only once a later run is known to have committed, or its own run can never commit | That other bytes at the path end it ([3](bugs/try-reruns-3.md)), and that age does ([4](bugs/try-reruns-4.md)). In turn, a later commit does end a bare pipe's hold on its job ([6](bugs/try-reruns-6.md)) |
| A commit is the command's own only if the cluster names its upload under the command's key | That one commit of the history must be its own ([1](bugs/try-reruns-1.md)) |
| What can't be told is refused | That an open merge is no write ([2](bugs/try-reruns-2.md)), that a forgotten key wrote nothing (4), and that a record which another run has ended was not followed ([5](bugs/try-reruns-5.md)) |

The second rule needed one fact from the cluster. It told only that a key had an outcome, so `idempotency_key_reused` now names the upload. A version would not do, since a file of edits that changes nothing has the version of somebody else's commit.

To find an upload in parts that way too would have been shorter. But a cluster of 0.4.0 names none, and every CSV job would have stopped there after a lost reply. So the command still opens it under its key.
