# A tenant made again had the deleted one's use

Names: try8-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

For about 19 s the new tenant's `used` showed the old one's 2,000 tables, and with a small quota its first upload got 507.

## Cause

`Quotas` reused a measurement by the tenant's name alone.

## Fix

A measurement is reused only for the same generation of the tenant's record.

## Cost

None.

## Test

`RemadeTenantsTest.nextTenantHasNoneOfTheUseThatWasMeasured`.
