# An emptied store node vouched for absences under the old list

Names: none
State: fixed

## Who found it

A model, by reading, as it [moved the members into the map](../members.md). The same model fixed it.

## How it showed

It was not seen on a cluster. It takes a lost disk while a store node is added, and a silent node that has the only other replica of an object.

## Cause

The node copied only its share under the new list. Its "not found" then counted under the old list too.

## Fix

It notes the objects that it held only under a former list, lists them, and calls none of them absent.

## Cost

Heap for those names, until the change ends.

## Test

`ChangingListTest.emptiedNodeCallsNothingAbsentThatItHeldOnlyUnderTheOldList`.
