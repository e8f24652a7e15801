# A node that doesn't serve answered version 2 and then version 1

Names: copies-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A client read one row through a committer. It got version 2, that copy fell silent, and the next read got version 1 from a copy that was behind. Both said `stale: false`.

## Cause

The versions that a node had given were kept with its copies, which only a serving node has. A node that forwarded without a map neither read nor noted them.

## Fix

Every node has one `Floors`. `OtherCopies`, through which all forwarding goes, notes each answer there, and both ways into it read it first. [What a node has forgotten](forwarded-lookups-went-back.md) is covered by a revision.

## Cost

Those nodes now give 503 after 2 s where they gave an older version. Each remembers up to 20,000 tables.

## Test

`FloorsTest.nodeThatDoesNotServeRefusesRatherThanGoBack`, which failed without the fix, and `nodeWithoutAMapRefusesRatherThanGoBack`.
