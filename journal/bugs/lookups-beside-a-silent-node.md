# One dead or frozen node spoiled the Java client's lookups

Names: clients-7, clients-10
State: fixed

## Who found it

An independent tester, which is a model. A model worked on it.

## How it showed

With one copy dead, tables kept to a stale copy. Lookups in a frozen table failed those in missing tables.

## Cause

Only a complaint about the preferred copy moved a table on. A silent table was forwarded through every node, and blocked each forwarding link.

## Fix

A table moves on from the copy that complained. A silent table is forwarded through one node.

## Cost

If that one forwarding node is down too, a table whose copies are out of reach waits for a new placement.

## Test

`LookupsTest.staleCopyIsLeftWhileThePreferredOneIsDead` and `silentTablesAreForwardedThroughOneNodeOnly`.
