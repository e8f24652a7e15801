# Reads went on after their clients had gone, and queues ignored tenants

Names: reads-outlive-their-clients, turnedAway, gathered actions
State: fixed

## Who found it

A model, which [went through the waits of a node](../waiting-holds-no-place.md). Two other models had read the last two rows.

## How it showed, and why

| What happened | Cause | Fix |
|---|---|---|
| A long poll kept its charge on two nodes, and a connection between them, for up to 30 s after a hang-up. Pages and comparisons ran to their end | The relay noticed a hang-up only before it had sent the request, or after the reply had begun. The builder's work never asked | The relay ends a read with its client. The builder marks the read's charge as abandoned, which wakes its waits and is checked between its steps |
| One tenant's many large sorts, merges, purges, first loads or comparisons for followers all went ahead of another's one. This was read, and not run on real processes | `Permits` served all in the order of arrival | Tenants take turns |
| A deadline that passed in the queue failed a whole `POST /v1/edits` | `EditsOfTables.turnedAway` passed on only overload | It is each edit's result |
| An action that threw would have kept the others of its round from running, with their places taken. No trigger is known | `RequestAdmission` ran them in one dispatch | Each has its own |

## Cost

A small future and a handler for each read that isn't a lookup. Not timed.

## Test

`BacklogTest.longPollEndsOnEveryNodeWithItsClientWhileAnOlderOneGoesOn`, `LongReadsTest`, `BoundedUploadsTest.tenantsTakeTurnsAtSorting`, and `LoneRequestsTest.tenantThatHasNoRoomOrTurnIsRefusedOneCommandOrEditAtATime`. The last row has none.

`BacklogTest.requestsThatWaitInAPipelineAreChargedWhileTheOneBeforeThemOutlivesTheConnection` relied on a poll that outlived its client. It now uses a write that waits for a paused builder.
