# `cluster remove` of a full store node waited for that node

Names: ops3-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

`cluster add store` ended with [the advice](add-store-beside-full-disk.md) to remove the full node. That command stayed at "Waiting until every object is on the stores".

## Cause

A change waits for the last, which ends only once every store node has copied its share.

## Fix

A full node may leave during a change, as a lost one may, if the others cover every recorded list of stores. Every other wait for a change now ends with an error once a full node has made no progress for a minute.

## Cost

None.

## Test

`StoreChangeWatchTest` has the rule, whose class is new. `FullStoreRemovalTest` runs the command, and fails if the leaving node is waited for.
