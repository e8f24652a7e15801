# The admin's late retry of a write is saved again in a tenant that was made again

Names: admins-retry-in-the-next-tenant, core3-6, try9-2
State: open if the admin passes `reuse_name=true`, and for a refused change of limits. The rest is fixed

## Who found it

An independent tester, which is a model. A model looked for a fix.

## How it showed

An upload was saved with the admin token. Its tenant was deleted and made again, and the same request under the same key was saved a second time.

Likewise a request that got `tenant_not_found`, such as a change of limits, takes effect when it is retried after the tenant was made. And the retry of a making that had found its tenant makes a deleted one again.

## Cause

A tenant's deletion erases its tables' outcomes. The tenant's own tokens are revoked, so only the admin's gets that far.

## Fix

The very same requests come from an admin who deletes a tenant, makes it again and runs the same loading script, so only the writer can tell a retry. A third model gave each life of a name, and each time between two, an id. A write may send it as `Almanac-Tenant-Id`, and under another id gets 412 `tenant_changed`. The node checks it before it reads the body, and the swap checks it again.

The Java client asks for the id once for each tenant, and only with the admin token. A new write whose id is out of date goes on under the present one. A retry ends as an unknown outcome. The keys that the client makes end in the id, so a program or a command that keeps only the key ties its retry too.

| Way | Why not |
|---|---|
| Keep the outcomes | The loading script hears "saved at version 1" while the new tenant has no such table |
| Keep only the keys, and refuse them | A second outcome all the same, and the script is refused |
| Keep the keys of makings that change nothing | [Built, and undone](retries-of-tenants.md): one list is contended and overflows |
| Learn the id from the first write's reply | That write is the one whose reply may be lost |
| Refuse the first write, and tell the id then | A large file would be sent twice |
| An option for the id, beside the key | Programs that keep only the key would stay unsafe |

A write without the header is as before. So is one under a key that the caller chose, if another process sends it: that is the loading script. A fourth model went through the ways above, and found no other within that contract.

So since 0.4.0 a deleted tenant's name rests: making it again gets 409 until the horizon of outcomes has passed the deletion. By then no retry has a promise. The horizon was chosen over a time in the record, since no jump of a clock moves it and no format changes.
It moves only while a builder runs, and a repeated deletion under a new key or a recovery begins the rest anew. With `reuse_name=true` only the id protects a retry.

A change of limits that found no tenant, under a name that never had one, still takes effect if it is retried without the id once the tenant is made. It is saved only once.

## What is open

After `reuse_name=true`, a retry without the id is saved in the new tenant. A fifth model weighed requiring the id for as long as the name would have rested, and didn't build that.

- It would not close the bug. A second process that retries under its caller's key asks for the id anew, and so sends the new one. That is also what the loading script sends.
- It would refuse, for a day, every plain request of an admin who has just said that no retry can come.

## Cost

One request for each tenant and client, with the admin token only. One more condition in the swaps of its writes. The rest breaks scripts that delete a tenant and make it again at once.

## Tests

`RemadeTenantsTest` over HTTP, `LateWritesOfTenantsTest` for the swap, and `TenantIdsTest` for the client. The three tests that were expected to fail now send the id, and expect `tenant_changed` in place of the first outcome, which the deletion has erased.
`RerunTest.aRerunUnderItsOwnKeyIsNotSavedInTheNextTenantOfThatName` was expected to fail, and now finds the name resting. `TenantKeysTest` has the end of the rest.
`RemadeTenantsTest.adminsRetryWithoutAnIdIsNotSavedInATenantThatReusesTheName` is expected to fail.
So is `QuotasTest.changeOfLimitsThatFoundNoTenantIsRefusedAgainWhenItIsRetried`, for the change of limits above.
