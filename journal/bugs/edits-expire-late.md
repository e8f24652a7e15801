# Edits expire late while very many are due

Names: edits-expire-late
State: open. No fix has been tried

## Who found it

Models, by reading.

## How it showed

In the simulation: while another tenant's sweeps hold all turns, a single due edit is still there a minute later. Millions of real deadlines were not run.

Time in which the cluster was down doesn't count toward a deadline. That part of the old known issue is as promised.

## Cause

A builder runs 16 sweeps at once, in the order in which they fell due, whatever their tenants. A sweep clears 4,096 keys in each commit.

## Fix

None yet. Turns for each tenant would protect the others. One table's millions would still take as long as their commits.

## Test

`ExpiriesTest.editExpiresWithinAMinuteBesideAnotherTenantsLongSweeps`, expected to fail.
