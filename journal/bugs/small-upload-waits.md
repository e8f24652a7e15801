# A small upload waits behind another tenant's heavy work

Names: small-upload-waits
State: open

## Who found it

An independent tester, which is a model, while it checked that fix and its tests.

## How it showed

On a builder of 512 MB, another tenant's upload of 3 MB took up to 20 s. That was seen in one load run, and breaks S17. In the simulation, an upload of 1 MB waits while another tenant holds half of the workspace.

## Cause

The fix of memory-1 counts steps at their real size, and its reserve for small uploads is too small for this one. That change also cut the file of `rebaseAndSortWaitForRoomInTheBuildersWorkspaceAndOtherTenantsDoNot` to 300 KB, and the share held to a quarter, which hid it.

## Fix

None was tried, for lack of time. The fix of memory-1 stays, since the builder ended without it.

## Cost

The upload ends once the heavy step does.

## Test

`BoundedUploadsTest.uploadOfOneMegabytePassesAnotherTenantThatHoldsHalfOfTheWorkspace` has the earlier workload, and is expected to fail.
