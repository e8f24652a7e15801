# One way to upload

Written by a model, on a machine that it shared with other work.

## The problem

A file could reach a table in six ways, and each had its own path to the swap. The client, `almanac upload` and `almanac sync` had four loops between them that sent parts.
[Reviews](reviews.md) would have had to be built into each of them.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| The server | One opening (`Openings`) and one commit step (`UploadWorkflow.commit`), which takes the upload's `Contents`: parts, a digest, or a version | Making one request literally three calls: it would save a record for its part, and a small file would lose its single swap |
| The client | One `Uploader`, which sends, resumes, gives keys to parts, and tells the earliest failure | A method of `Upload` with flags: the command reads its parts while earlier ones leave, and sync fetches each when its turn comes |
| Cutting | Still two cutters, which both feed the uploader | Moving the command's into the client: it reads pipes, gzip and dialects with `readers`, which the client may not depend on. Using the client's in the command: it reads the whole file for its digest before it sends a byte |

When a part fails, the later ones in flight are now interrupted and the earlier ones go on, since one of those may have the file's first flaw. Before, the command waited for all,
and the client for none.

## Figures

Seconds for a replace of 10M rows (270 MB), from the start of the program to the reply. Two clusters of one pointer, store, commit and build node and two serving nodes
shared six cores and a RAM disk, and took turns. The first run of each is cold. The new build also has the other work of that morning, so a difference need not come from this change.

| Way | Before (fdf5a5f0) | After |
|---|---|---|
| One request, with `curl -T` | 4.54, 1.43, 0.84, 0.77 | 4.33, 1.65, 0.85, 0.93 |
| The same, eight more: median and range | 1.00 (0.88 to 1.18) | 1.01 (0.91 to 1.24) |
| `almanac upload` of one file | 4.14, 2.44, 2.13, 1.98 | 4.60, 2.44, 2.14, 1.90 |
| The same file again, by its digest | 2.04, 1.11, 1.19, 1.05 | 1.83, 1.18, 1.09, 1.02 |
| `almanac upload` of eight files | 2.38, 2.23, 1.71, 1.51 | 2.35, 2.02, 1.82, 1.49 |
| `Table.replace`, which cuts | 3.44, 2.49, 2.08, 2.06 | 3.26, 2.53, 2.23, 2.26 |
| `almanac sync --once` of a URL | 5.09, 2.64, 2.66, 2.10 | 5.07, 2.61, 2.68, 2.24 |

No way differs by more than its runs do. The client's last two runs are 7% and 10% slower, which four runs can't tell from noise. The main job's 8 GB were not timed here.

## Wrong guesses

- I had the uploader send any part again that was refused with `needs_part`. The cuts of one file share their header, so that only sent a flawed part twice. `CutFilesTest` caught it.
