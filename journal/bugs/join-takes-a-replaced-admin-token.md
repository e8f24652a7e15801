# `join` gave a new node an admin token that had been replaced

Names: join-takes-a-replaced-admin-token
State: fixed

## Who found it

A tester, which is a model, read it in the code. Another model ran it and fixed it.

## How it showed

A node missed a rotation and returned. `almanac join` with its URL ended well, and wrote the old token into the new folder.

## Cause

The node that is asked sent the token in its own file, without a look at the map.

## Fix

It sends none if the map says that a rotation has ended it. `join` then refuses before it enters the node, and names the cure.

## Cost

The token in the message `welcome` is optional, in protocol 5.

## Test

`ServingChangesTest.nodeThatMissedARotationGivesNoNewcomerItsAdminToken`, which failed without the fix. The first case was run again on real processes.
