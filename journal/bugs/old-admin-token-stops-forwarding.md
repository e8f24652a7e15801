# A node with a replaced admin token and no map refused tenants' lookups

Names: old-admin-token-stops-forwarding
State: fixed

## Who found it

A tester, which is a model, read it in the code. Another model ran it and fixed it.

## How it showed

A node missed a rotation, and started while two of three store nodes were frozen. It gave a tenant's lookups 503, and 200 as soon as it had the new admin.token.

## Cause

The fix of returned-node-takes-the-old-admin-token.md had the other nodes tell such a node nothing, so that the old token could read nothing there.

## Fix

Each reply that says where a table is also names the asker's admin tokens that have ended. The node notes them before it fetches rows, and every read checks its token again before it replies.

## Cost

One more field in the reply to `locate`, in protocol 5.

## Test

`StrandedNodesTest.learnsThatItsAdminTokenWasReplacedBeforeItForwardsAnything`, which failed without the fix. It replaces a test that demanded the refusal. On real processes the tenant now gets 200, and the old token 401.
