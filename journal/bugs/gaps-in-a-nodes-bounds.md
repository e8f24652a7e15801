# The second list of gaps in a node's bounds

Names: invariant 9; heap-1 to heap-7; CutOffWatch; unfinished TLS handshakes
State: fixed

## Who found it

Models, by reading. Another model tried them on clusters with a builder of 512 MB and other nodes of 256 MB, and fixed them.

## How it showed, cause, fix and cost

| Gap | On a cluster | Fix | Cost |
|---|---|---|---|
| A store node's limit of objects | **Real.** With no builder, a pointer and store node ended at 105,000 objects, under half of its limit. Recent puts, the feed and the Raft log had 32 MiB each whatever the heap, and more with their overhead | They have a sixty-fourth, a thirty-second and a thirty-second of the heap, up to their former sizes. The node then reached its limit of 223,000 with 145 MB in use, answered 507 and lookups, was killed, and took edits again once a builder ran | Below 2 GB of heap: more reads from the page cache, and a lagging mirror gets the whole map sooner. Below 1 GB, more snapshots |
| Unfinished TLS handshakes | 15,000 at once, with no token, took 55 MB of a serving node's heap and 700 MB outside it. It lived, but only the time limit of 10 s and the rate of connecting bounded them | On all ports together, one for each 128 KiB of heap. The oldest are closed. 19,000 in a second then left 37 MB of heap in use, and the process at half its former size | A burst of over 2,048 new connections to a node of 256 MB can lose some |
| The output of last rounds, while it waits for a pack | Not shown: 120 small files at once, each over 6.6 MB of patched rows, ended nothing. About 90 got 503, before the fix and after | It shares `cache_megabytes`, from before the round until the swap | Such commits wait for each other on a small committer |
| Large segments | A committer of 2 GB wrote objects of up to 91 MB, and the builder lived. Up to 216 MiB were possible | Writes wait for a new claim at 48 MiB, and not 128, so the most is 136 | A wait at over about 250 MB of edits a second |
| The cleaner's listing of packs, which pile up while no builder runs | Not run at a size that would end it: that takes millions | It keeps a quarter of `cache_megabytes` of them, and past that one for each claim. No erasure ends in such a round | None known |
| Calls that a node passes on | Not run | It refuses heavy ones with 429 past 8 MiB on their way, and all past 16 | Fewer heavy edits at once go round a cut link |
| Copies for a full node | Not run. A change of `copies` had the same gap as the balancer | Neither gives it one. The balancer does once there is room | A table can lack a copy meanwhile, or have none if its only holder is lost |
| Mappings of row files | Not run: it takes hundreds of gigabytes | Past three quarters of `vm.max_map_count`, a file is refused as on a full disk | That quarter |
| `CutOffWatch` gave back a charge while the work ran on | Not run | The charge lasts until the work ends | None known |
| The sum of a builder's bounds | **Real.** With 86,000 tables and a full cache, the load of memory-1 ended it in 32 s. With 36,000 it lived, slowly: an upload of 3 MB took 21 s | A builder is full once records and copies take an eighth of its heap, and not half. It then refused more, and with 44,000 lived through that load in one run, as slowly | It takes a quarter as many tables: 44,000 with 512 MB, and a million need 12 GB. One that is past that already still has too little room |

## Test

`BoundedNodesTest`, `HardQuotasTest.builderIsFullSoonerThanAnotherNodeWithItsHeap`, `ListingsTest`, `MovingCopiesTest.fullNodesGetNoCopyByAMoveOrASettingUntilTheyHaveRoom`, `CopyFolderTest.filePastTheLimitOfMappingsIsRefusedAsOnAFullDiskUntilAnotherHasGone` and
`PeerNetworkTest.theOldestOfTooManyUnfinishedHandshakesAreClosedAndCallsGoOn`. `RecentObjectsTest` and `RaftSettingsTest` hold the three buffers of the first row to their sizes, and `CutOffWatchTest` shows the charge that outlives its reply. The first row's limit is [lower now](several-roles-fill-the-heap.md).
