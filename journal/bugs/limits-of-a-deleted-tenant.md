# A tenant made again had the deleted one's limits

Names: try8-1
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A change of limits, sent to another node during a tenant's deletion or just after it, got 200. The next tenant of that name had those limits. So it did after a late retry of an earlier change.

## Cause

The change trusted its node's mirror that the tenant lived, and its swap didn't depend on that. The deletion also dropped the changes' idempotency keys.

## Fix

The swap depends on the tenant's record, and the deletion keeps the keys that haven't expired.

## Cost

A deleted tenant whose limits had just been changed keeps one more small record.

## Test

`RevocationsTest.changeOfLimitsThatIsOvertakenByItsTenantsDeletionIsRefused` and `RemadeTenantsTest.retriedChangeOfLimitsSparesTheNextTenant`.
