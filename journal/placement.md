# Where copies go

The choice is reasoned. [Scale](runs-on-many-machines.md#changes-under-load) has what it did on a running cluster.

| Option | |
|---|---|
| Consistent hashing, with nothing stored | Moves little, but knows nothing of sizes, and one table can be 9 GB. A node that blinks moves its tables at once |
| Holders in the table's pointer | Every swap would carry them |
| **A record for each table, first chosen by hashing and then corrected** | Chosen |

The balancer keeps no state. A move adds a holder, and a later round finds a table with one too many and drops the fullest,
once the others have caught up. So a balancer that dies in the middle leaves nothing to resume.

A table gets a copy for each 500,000 keys a second, and gives it up at half that. Its peak fades by 2% every 5 s, since a
burst shouldn't ship 9 GB back and forth. A serving node counts as lost after 5 minutes, which is longer than a reboot.

## Shards

A model did the work from here on, and wrote it up.

The holders of a file must be known while it arrives, before its number of shards is in the table's pointer, and the old file must answer until the swap.

| Option | |
|---|---|
| A set of stripes for each node, whatever the file | One list serves any number of shards. But a node that is chosen for the next file would at once load its part of the present one, and a whole file would be on every node |
| The next holders in the upload's record | They would not be in the placement, so the feed wouldn't send them the table's commits, and they would load its edits only after the swap |
| **A `Sharding` for each number of shards in use, in the placement** | Chosen. The first is the present file's, and the swap that changes the number reorders them. A replace with the same number writes no placement at all |

No answer depends on the two records agreeing. A file whose number has no sharding uses the present one, widened to cover it. So a restore, a recovery or a balancer that
prunes too early can cost a late load, and nothing else. A placement without shards has the same bytes as in 0.2.0, so its `settings_tag` is unchanged.

The balancer places each shard as it would a table. That reused all of `Moves`. Its price is that moves break up the neighbouring shards that a node was dealt, so lookups
ask more nodes after many moves.

The first way of dealing started each round of copies at the emptiest node. Of 16 shards on 4 nodes with 3 copies, one node got 14 where 12 was even. Going on with the
node that ended the last round is exact. Where the nodes divide into teams with no higher maximum, as 16 shards on 20 nodes do into six, a team holds the very same shards.

## A new table's first replace

On [20 serving machines](many-builders.md) it took up to 9 s longer than the next ones. The logs of that cluster's first sitting say who indexed how many of the 16 shards, and when:

| After the first load | |
|---|---|
| 0 s | 16 nodes have three shards each, and four have none |
| 57 s, late in the first replace | Those four index seven shards, and again 5 s later, with all the others, for the new file |
| 72 s | Seven of the 16 index two shards, having given one up |

So dealing and levelling disagreed. The balancer saw idle nodes once it knew the table's size, and moved shards to them in mid-upload. The fullest nodes still had three afterwards, and the teams were broken.
The slow runs' own logs were not kept, so it is inferred that they had the same cause. Moves of shards had since been put off until a replace ends, which only shifted them to the moment of the switch.

| Option | |
|---|---|
| Deal to every node | No teams, so the store sends each shard three times |
| Never level shards | New nodes would get none |
| **A node with an even share stands for all of that share** | Chosen. For 4 to 40 nodes and 1 to 64 shards, `ShardingTest` finds no move after a deal, and shards still spread to new nodes |

Reading found three more ways for holders to come late. A whole table could be levelled during its replace, and now is not. A builder went on staging for the old number of shards until its own part of the file had grown by half, and now follows
the placement. And a file that passed a limit of `auto` with its last bytes was dealt anew at the commit. It now stays where it is staged, if it fits and leaves no node more than twice its due. None of this has been timed on separate machines.

A first load still stages its file again at each limit that it passes, since its size is not known at the start.

## Disks and memory

| Option | |
|---|---|
| Reserve room in the map at an upload's opening | The size isn't known then, and other programs share the disk |
| Refuse by the nodes' reported free bytes | They lag behind files that are being deleted, so a nightly replace would be refused now and then for no reason |
| **Try, and believe a holder that fails** | Chosen. Reported figures only steer the first choice and the choice of a stand-in. A holder that ran out of room is asked again with the index, when the size is known |

An upload is refused only if some shard fits on no live node. With one holder it commits, and the others follow when they can: refusing would let one full disk stop a table's uploads.

Memory scales a node's load in steps of two, since the free memory of nodes that are alike goes up and down. With a finer scale they would trade copies for ever.

On one machine, with six serving nodes on disks of 150 MB, two copies and 200 lookups of 10 keys a second, all checked:

| Step | Result |
|---|---|
| 9M rows, of which a copy takes 177 MiB | 8 shards by `auto`; live 0.1 s after the reply |
| A replace of the same size | Live with the reply |
| 27M rows | 507 after 8.6 s. The disks were free again within 8 s |
| A node drained | 22 s |
| Another killed, with 20 s until it counts as lost | Its shards had their copies again after 22 s |
| 16,159 lookups throughout | None failed, none was stale or wrong |

The drain was slow because a node that gains one shard loads all of its shards anew, beside the old ones, and the balancer had counted only the one. It now counts all.
It has since come to [fetch only the shard that it gains](shards.md#a-share-that-changes).
