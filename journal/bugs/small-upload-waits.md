# A small upload waited behind another tenant's heavy work

Names: small-upload-waits
State: fixed

## Who found it

An independent tester, which is a model, while it checked the fix of memory-1 and its tests. Another model fixed it.

## How it showed

On a builder of 512 MB, another tenant's upload of 3 MB took up to 20 s, which breaks S17. In the simulation, an upload of 1 MB waited while another tenant held half of the workspace.

## Cause

The fix of memory-1 counts steps at their real size, and its reserve took only steps of up to 8 MiB, which is an upload of 2. The rebase of a table of 3 MB counted as 48.
And a sort first took one of a few turns, in the order of arrival, and kept it while it waited for room. A builder of 512 MB has one such turn, and even a merge of one row needed it.
That change also cut the workload of `rebaseAndSortWaitForRoomInTheBuildersWorkspaceAndOtherTenantsDoNot`, which hid it.

## Fix

Steps of up to 16 MiB use the reserve, unless their owner holds half of the workspace. The reserve is no larger than it was. Uploads of up to 4 MiB keep their steps within that: a difference has less to spare,
and the first try of a rebase between small files may write 4 MiB, past which it is repeated as a heavy one. They take no turn. The sorted rows of small merges, which the turn also bounded, have 20 MiB that tenants share.

## Cost

Those 20 MiB, and one more try for a rebase of small files that writes much. A tenant's own uploads of over 2 MiB can still wait behind its own heavy work.

Under the load of memory-1, on a machine with three times as much work as cores, a trace of a quiet tenant's uploads of 3 MB showed no wait for the workspace any more. The slowest still took 12 s there, in queues for the builder's
two computing threads and its two threads that fetch files. And over half got 429 from the budget of requests, before and after, since eight other tenants filled that.
On a calmer machine the median was under 1 s, the slowest took 6 s, and a quarter got 429. The old code was not run there.

## Test

`BoundedUploadsTest.rebaseAndSortWaitForRoomInTheBuildersWorkspaceAndOtherTenantsDoNot` has its first workload again, word for word. Also `uploadOfOneMegabytePassesAnotherTenantThatHoldsHalfOfTheWorkspace`,
`smallUploadsOfEachKindPassTheSortsThatWaitForAnotherTenantsHeavyWork` and `LeasesTest`.
