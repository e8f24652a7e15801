# Requests wait or are refused when a node is flooded or cold

Names: waits-under-overload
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
| In a surge, a quiet tenant misses the guards and a few of its requests are refused. An edit's refusal can take 10 s | [The limits after the fixes](../limits-after-the-fixes.md#4-surges) |

## Cause

A connection's names were served in their order, so its real tables waited behind its unknown tenants. The other cases take a lack of processor time or a slow disk, and their records say how far each was traced.

## Fix

Two cases are fixed.

- **Unknown tenants.** A node's errands take turns by tenant, then by connection, and then between a connection's tables and its lists.
- **The closed RESP connection.** A connection's buffers were charged to the share that its tenant's requests had filled, and it was ended if they grew. A model showed that on real processes, with long polls to fill the share. Up to 1 MiB of them now
  goes to a second share, while a sixth of the budget stays free. Nothing proves that the one close which was seen had this cause. A connection is still ended if the whole node is that full.

Long polls now [end with their clients](reads-outlive-their-clients.md). The wait of up to a second while thousands arrive was not traced further.

The late refusals were left as they are. Refusing at once [was measured](../one-admission.md#a-refusal-over-http-is-not-cheap), and cost a third of the goodput without making refusals prompt. Nothing was tried for the last two cases.

What was put down to new processes was [a busy table that moved](busy-table-that-moves.md). [A restarted node's first lookups](reads-16.md) have a file of their own.

## Test

`FollowersTest.tableGoesAheadOfItsOwnFollowersThousandsOfUnknownTenants` and `LoneRequestsTest.tenantThatHasNoRoomOrTurnIsRefusedOneCommandOrEditAtATime` show the two fixes.
`firstRefusalsOfASurgeComeAtOnceToo` in `LookupRoundsTest` and in `EditAdmissionTest` is expected to fail, and shows the late refusals. The others show only on starved machines, and not on every run.
