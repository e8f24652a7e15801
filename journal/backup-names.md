# Backups: parts, and names that are used once

A model designed and built this, and wrote this file.

## The problem

Testers found three bugs with two roots.

- The `.backup` file holds every small table, and went to S3 in one put. That ends at 5 GiB (`public-2`).
- A copy's name followed from its content, so a name that had been deleted could be needed again. Notes in `intents/` were to keep that apart from a deletion that arrives late. They missed the SDK's own retries (`public-3`), and since a note is a put, a full bucket could not be tidied (`full-bucket-is-never-tidied`).

## Size

| Option | For | Against |
|---|---|---|
| Split a backup into several objects | No open uploads | A new format, more names to delete, and a large data file still needs parts |
| **Multipart uploads** | One function in `Bucket` covers points, merges and large files. A folder and a prefix stay copies of each other | Parts of a killed upload hold rows and show in no listing, so the next writer aborts them |

Parts are 16 MiB, and are sent one after the other, so an upload holds one in memory. Beyond 156 GiB they grow, to stay within 10,000.

## Late requests

| Option | Why not |
|---|---|
| Keep a note until its time is up, whatever the answer | The third patch on a rule that rests on clocks and on signatures that expire. A full bucket stays untidy |
| Generations that are only appended to and deleted whole | It was the first choice. But no two may share a file, so `--keep 7` stores an unchanged table seven times, and a follower copies every large table again after each purge, up to every ten minutes |
| Unique names, found by listing for the newest copy | No change of format, but a put that arrives late brings back a copy whose deletion is also on its way |
| **Unique names, written in the point** | Chosen |

`Generation` has the rules. The deleter's order is what matters: list the copies, see that no other writer is alive, and only then list and read the points. That takes no put, and the deletion may arrive at any time.

A wrong guess: it seemed enough to share only from the newest point. But a point can itself arrive late, after another writer has taken its copies for strays and sent their deletion. It is then the newest, and a third writer would share doomed copies.
So a writer leaves an empty note in `generations/` once it has seen that it still held the lock after its point arrived, and only such copies are shared. The same note tells cheaply whether an interrupted backup left anything.

Deleting is still by inference: what no point names goes. What has changed is that a wrong time can no longer make the inference wrong.

## What it costs

- An interrupted backup, or one that lost its lock, starts over. Before, the next one reused its copies.
- A backup reads the newest point whole, to learn the names that it may share. If any point's header can't be read, it shares nothing.
- A point of a writer that was killed can arrive late and lack its objects. It was never reported as complete, and `recover` refuses it. Skipping it in silence was rejected, since a folder that has lost `objects/` looks the same, and would yield an old point. It is now skipped where [a note](bugs/late-backup-point.md) tells the two apart.
- A follower that tidies a full target goes by the newest *confirmed* point. At first it trusted any whose files were there, and a tester [lost every backup that way](bugs/late-point-replaces-the-only-backup.md).
- The full backup into which a follower merges a step has a name that follows from the step. So it is [not deleted while its point is the newest](bugs/merged-backup-reuses-its-name.md), even if it rots.

## Measured

One run, on 11 shared cores of a busy machine (load 15), with SeaweedFS on loopback behind a relay that noted each request's length. There were 100,000 tables of 100 rows in 200 tenants. The command's heap was 768 MiB.

| Step | Time | Resident memory |
|---|---|---|
| `backup`, 607.5 MB | 17.4 s | 706 MB |
| `backup --verify` | 3.7 s | 491 MB |
| `recover`, with the start of five nodes | 24.3 s | 741 MB |

The largest request had 16,788,943 bytes, which is one part with its framing. The backup made 49 puts and posts, those of the lock among them. All 100,000 recovered tables were exported, and each equalled its file.
A file of over 5 GiB was not tried, for want of disk, nor were 500,000 tables or Amazon's own S3.

In a second run, a follower of release 0.3.0 wrote to a folder, the cluster was upgraded, and the new follower went on there. It shared both of the old copies, kept the old release's last point for its hour, and after a purge the recovered tables equalled the cluster's. That was not repeated with a bucket.
