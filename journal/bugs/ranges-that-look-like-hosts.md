# Some ranges in two columns load as single addresses

Names: ranges-that-look-like-hosts
State: open. No fix is known

## Who found it

The models that fixed public-1, as its remainder.

## How it showed

With `match=cidr` and no `range_end=` or `range_prefix=`, in columns whose names say nothing. Ranges that all have two addresses, or mostly cross each other, load as their first addresses. So do one or two small blocks with a count or a length, or a few among many networks. Lookups of their other addresses miss.

## Cause

The same bytes are a sound table of hosts with their peers, gateways or scores, which the manual accepts.

## Fix

None is known that doesn't refuse those. An attempt did: see [lone-host-taken-for-a-range](lone-host-taken-for-a-range.md).

## Cost

None.

## Test

`RangeColumnTest.rangesOfTwoAddressesAreDoubted`, an expected failure.
