# A tenant could block a rolling restart

Names: user-2
State: fixed

## Who found it

A model that used the product as a tenant and as an operator. Another model fixed it.

## How it showed

With a write token, a table was set to one copy. `cluster restart` then refused.

## Cause

The command protected a table's only copy by refusing.

## Fix

The map names the node that stops next, and the balancer gives its single copies [a second one](../members.md#a-tenants-only-copy) meanwhile.

## Cost

The restart waits for those copies to load. If the command is killed, they stay until the next restart.

## Test

`ServingChangesTest.tableWithOneCopyGetsASecondAndHoldsUpNoRestart`. It replaces a test that required the refusal.
