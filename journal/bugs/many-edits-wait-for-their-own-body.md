# A large `POST /v1/edits` got 429 from its own committer on every try

Names: many-edits-wait-for-their-own-body
State: fixed

## Who found it

A model, which read every charge of a write after [a related bug](patches-wait-for-their-own-rows.md), and then showed it on real processes.

## How it showed

With a budget of 32 MiB, 1,400 puts of 99 cells in one request got `too_many_requests` from the idle node that commits their table. Nothing was written.

## Cause

The request stays charged to its tenant for its parsed body, about 160 bytes a cell, while its edits go to the committer 2 MiB at a time. Where that is the same node, the rule of shares takes the body for other work of the tenant.
So a body that holds about half of the budget leaves its own writes no room. By the charges, that takes 250,000 cells with the smallest heap, and no body of 16 MiB does it with a heap of 3 GB.

Smaller requests, a node that doesn't commit, and a token for all tenants avoid it. The Java client sends at most 1 MiB at a time.

## Fix

While a request that holds over a quarter of the budget sends its edits, the committer on its node leaves those bytes out of the tenant's other work. New requests still count them, so a second such body finds no room.
They play no part in a committer's 413, so no small edit gets that as its key's outcome. Rounds shrink to what fits beside the body, and a body that leaves no room for one gets 413 before anything is sent.

Two other ways were rejected. Giving the body's charge back during a round would leave most of the memory uncounted. A second share for bodies would let each new one in as if it were alone.

## Cost

Beside such a body, a tenant's writes can take its total at that node to about five sixths of the budget.

## Test

`LoneRequestsTest.manyEditsThatFillHalfOfTheirCommitterAreNotToldToTryAgain`, which now requires that all 1,400 are saved. No test reaches the 413.
