# A large `POST /v1/edits` gets 429 from its own committer on every try

Names: many-edits-wait-for-their-own-body
State: open

## Who found it

A model, which read every charge of a write after [a related bug](patches-wait-for-their-own-rows.md), and then showed it on real processes.

## How it showed

With a budget of 32 MiB, 1,400 puts of 99 cells in one request got `too_many_requests` from the idle node that commits their table. Nothing was written.

## Cause

The request stays charged to its tenant for its parsed body, about 160 bytes a cell, while its edits go to the committer 2 MiB at a time. Where that is the same node, the rule of shares takes the body for other work of the tenant.
So a body that holds about half of the budget leaves its own writes no room. By the charges, that takes 250,000 cells with the smallest heap, and no body of 16 MiB does it with a heap of 3 GB.

Smaller requests, a node that doesn't commit, and a token for all tenants avoid it. The Java client sends at most 1 MiB at a time.

## Options

| Option | Why it wasn't taken |
|---|---|
| Give back the body's charge during each round, as a batch does | The committer charges only the round, so most of the memory would be uncounted |
| Count the body under a second share while it is sent | A tenant could then hold three quarters of a node, and a body that nearly fills the budget would still find no room |
| Tell the committer what its local sender holds | A small edit could get 413, as its key's outcome, for the size of the others |

A whole cure needs the second or the third, and a 413 for any body that leaves no room for one round.

## Test

`LoneRequestsTest.manyEditsThatFillHalfOfTheirCommitterAreNotToldToTryAgain`, with `@KnownBug`.
