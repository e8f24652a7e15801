# Purged tables stayed in a client whose only copy of them was cut off

Names: test3-clients-8
State: fixed

## Who found it

An independent tester, which is a model.

## How it showed

One of a remote zone's two nodes lost its link home, and held the zone's only copy of some tables. Those were dropped and purged. After 35 s they were still in the folder of a client that followed other tables at the current node.

## Cause

`UnfollowedTables` passed over a table that had a link, however stale that was.

## Fix

A model fixed it. A table whose node has not been current for 5 s counts as not followed, so it is erased once a current node has answered for it over HTTP for 3 s. It is then followed again only at a current node.
Going by the tenant's list was weighed, but that doesn't tell of a purge without a drop.

## Test

`LocalFolderTest.tableWhoseOnlyCopyIsCutOffIsErasedOnceACurrentNodeAnswersOverHttp`.

## Cost

Such a table leaves the client even if nothing was purged, and comes back when one of its copies is current. Its lookups go over the network meanwhile, where the node that is cut off still gives its old rows as stale. While the pointer service is down, a client makes two lookups a second over HTTP.
