# A running cluster took empty store folders for its own

Names: ops1-5
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

All store nodes restarted without their volumes while the other nodes ran on. An edit was confirmed there. With the real disks back, its table named a snapshot that they lacked, and gave `table_damaged`.

## Cause

Only a node that had followed no map checked an unmarked store. Every running node marked it within 5 s, and until then an unmarked store node took every put.

## Fix

A running node only renews a mark that is there, and stops if the bucket or the store nodes have none. Every first mark follows the check, also in a new era. An unmarked store node takes no put or deletion from a node that names an era. One marked store node still lets emptied ones heal, so the store counts as unmarked only once all have been asked.

Two cases remained: [an emptied bucket](emptied-bucket-takes-puts.md), which is fixed, and [three empty nodes beside a marked one](three-empty-stores.md).

## Cost

A new call between nodes. After a bucket's mark is deleted by hand, a node must be restarted to put it back. An emptied store node takes no puts until it is marked.

## Test

`EmptyStoresTest` and `StoreErasTest.storeWithoutAMarkIsChangedByNoRunningCluster` failed before the fix. `VettedMapTest` and `S3ObjectStoreTest` cover the new call.
