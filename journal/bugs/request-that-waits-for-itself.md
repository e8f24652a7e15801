# A large write waited for the memory that it held itself

Names: try16-2
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it. The last release has it too.

## How it showed

8,000 puts of 100 cells, sent to their own committer with 1 GB of heap, got 429 at every try, though the node was idle. With a budget of 64 MiB the fixer met the same with 5 MB of long cells, with 10 MB of them
through a serving node, and with a file of 3 MB that was saved as edits.

## Cause

One request opened several charges, and `Budget` took the earlier ones for the tenant's other work. The 413 for what never fits looked at one charge alone.

## Fix

| Charges of one request | Now |
|---|---|
| The JSON body, or a file's changed rows, and the committer's on the same node | They are the same memory, so the first is handed over during the call |
| The message from another node, the committer's, and the writer's for a write that is alone in its commit | The later ones are opened *beside* the earlier. They don't wait for those, and the sum decides between 429 and 413 |
| An upload's body, and its changed rows | The body's is given back once the file is read |
| A connection, a request's head, an upload's slot | A request that finds no room gets 413 if it is within 1/64 of the budget of the limit |

Adding the body to the committer's charge would have been plainer. But it gives 413 for batches that pass through any other node, where the Java client used to take them.

A lookup's keys are also held by its RESP connection, or by the message that relays it. That was [fixed later](lookup-that-waits-for-itself.md).

## Cost

On a busy node, a request within 1/64 of the limit gets 413 although an idle one might just hold it.

## Test

`LoneRequestsTest`, which failed before the fix. The tester's script passes. Batches and files of rising sizes, sent to a node with every role and through a serving node, each got 200 or 413.
