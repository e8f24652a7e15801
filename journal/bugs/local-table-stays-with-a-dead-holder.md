# A local table never moved to a newer copy

Names: test3-clients-1
State: fixed

## Who found it

An independent tester, which is a model.

## How it showed

New tables had one copy, and later got a second. When the first node died, the client didn't follow some of them at the second. It erased them from the process and the folder, and their lookups failed in the next outage.

## Cause

A node had refused the table's `FOLLOW` and named its holders. `FollowLinks` kept to those for good, whatever the placement said later.

## Fix

A model fixed it. The named nodes come first, and the copies of the placement follow. A refusal that names other holders also has the table's placement fetched.

## Test

`PartialOutagesTest.tableThatWasSentToANodeIsFollowedAtItsLaterCopyOnceThatNodeIsDead`.

## Cost

One request for the placement after such a refusal.
