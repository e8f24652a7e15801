# Three store folders go back to snapshots of themselves

Names: folders-5
State: not real

A model suspected wrong answers, since [a snapshot has its folder's tag](three-old-stores.md). Another model tried it on a cluster.

All three store folders were rolled back beside a current map, with 31 tables that had got edits, deletions, small or large files since, or nothing. The other nodes ran on and took more writes. Then all restarted, without copies.
After each step every table was exported, six keys of each were looked up, and every write was retried under its key.

No answer was wrong, and no version was given out twice. Every file is named by the map with its checksum, and no name is used again, so a lost one is missed and never mistaken. The 19 tables that had been written since the snapshots
ended as `table_damaged`, and were named among the troubles. Their lookups got 503 once no copy was left. The other 12 were whole.

The start isn't refused, and a committer that still has a table in memory goes on confirming writes to it, which are then part of the damaged table. That is as for any loss of all three replicas.
To refuse, the map would have to follow each folder's progress, and would still miss the last moments. That was [built later](three-old-stores.md).
