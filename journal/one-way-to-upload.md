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
