# Requests wait or are refused when a node is flooded or cold

Names: waits-under-overload, reads-16
State: open

## Who found it

Models, in benchmarks and in testers' runs.

## How it showed

| Case | Record |
|---|---|
| New followers, and `keepLocal`, wait behind thousands of tenants that don't exist | [Lookups' instructions](../lookups-instructions.md#tenants-that-dont-exist) |
| In a flood over HTTP, refusals take seconds, and other tenants wait at its start | [Surges over HTTP](../http-surges.md#what-stands-in-the-way) |
| A RESP connection that flooded a busy node was closed, once | [The last checks of 0.4.0](../last-checks-of-0.4.0.md#what-failed) |
| Thousands of long polls hold up other tenants' uploads | [Surges](../surges.md#long-polls) |
| Edits take up to a second to show during a large replace | [The committer's threads](../committer-threads.md) |
| New processes refuse lookups for half a minute under the whole load | [Many machines](../where-the-time-goes-on-many-machines.md#the-mixed-load) |
| A restarted node's first lookups fail on overloaded cores | [reads-16](reads-16.md) |

## Cause

A connection's names are served in their order, so its real tables wait behind its unknown tenants. The other cases take a lack of processor time or a slow disk, and their records say how far each was traced.

## Fix

None was tried beyond what those records tell.

## Test

`FollowersTest.tableGoesAheadOfItsOwnFollowersThousandsOfUnknownTenants` is expected to fail, and shows the first case. The others show only on starved machines, and not on every run.
