# Independent testing of upgrades

A model that wrote none of the code tried these steps on real processes, following the manual. It found no lost write and no wrong answer.

## The set-up

Three nodes with all roles shared three cores of a busy machine, so no time here says anything about the bound of 1 s. The builds were 0.3.0, 9d7f9dc3 (level 6), and afea6546 with [reading the past](levels.md) (levels 6 and 7).

0.3.0 made the data: a table of a million rows with edits and a merge, one of IP ranges, one with a renamed column, and an open upload in parts.
From before the first step until the last, [four writers](../experiments/upgrade-load/README.md) made 7,451 edits and replaces through random nodes. After each they compared 90 keys with a model, at that write's version.
They used plain HTTP and retried as the manual says, so this is no test of the Java client.

## The steps, in their order

| Step | Result |
|---|---|
| `cluster upgrade` and `--finish` against a running 0.3.0 | Both are refused, and say to stop all nodes |
| All nodes killed under the load, and started at level 6 | The three tables' exports are unchanged. Writes waited 21 s |
| Forward, with the command killed as it stopped the second node | That node stays down. `--finish` is refused, and names it and the third node |
| Forward again | It completes. A table's own history gets 409 `upgrade_unfinished` |
| The older release's `--finish` | It changes nothing |
| Back, after edits and a review that the newer release had saved | It completes |
| One node gets its disk of 0.3.0 back, and the cluster goes forward | It catches up |
| `--finish` with one node killed | The level rises, and the feature works. The older release's following backup exits |
| That node is started in the older release, on its folder of level 6 and then on an empty one | It never becomes ready, and says why. It doesn't exit |
| The newer release's `cluster upgrade`, after each of those | It restarts just that node |
| At level 7: a review from each release, and the upload from 0.3.0 | Each commits, and keeps the edits made meanwhile. A review that another replace had overtaken gets `conflict` |
| The older release recovers from the follower's folder | It refuses the newest point, and names the last one of level 6. That one recovers, and the three tables of 0.3.0 are right |

## Findings

| Finding | What was done |
|---|---|
| [The older release's `cluster restart` stopped a node before it refused](bugs/older-restart-stops-nodes.md) | Fixed |
| A node of the older release that missed the finish stays up, and answers 503. The manual said that it refuses to start | The manual was corrected. From a peer's refusal alone the node can't know the cluster's level, and one node of a far later release must not make all others exit |
| A following backup of 0.3.0 neither exits nor saves anything after the upgrade. It logs a warning every 4 s | It can't be mended, so it must be restarted in the new release |
| A follower keeps the last point of only one earlier level. After two upgrades in one hour, the point of 0.3.0 was gone | Left. The manual promises only the point before the last finish |

## Not tried

Separate machines, systemd, Kubernetes, TLS, S3, zones, shards, cuts of the network, a node that joins or leaves between the steps, and the Java client.
