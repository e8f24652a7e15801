# An idle committer refused patches of wide rows as too many

Names: patches-wait-for-their-own-rows
State: fixed

## Who found it

Two tests failed in one of four full runs of CI. A model traced them, and repeated both failures in the simulation.

## How it showed

A lone batch of patches got 429 in `LoneRequestsTest`, where it should have been saved or got 413. In `LargestInputsTest`, a `POST /v1/edits` of 100 patches got 429 on every try for two minutes.

## Cause

A committer reads a patch's rows before the patch joins its table's queue, and keeps them under a charge of their own. The draft didn't count that charge as its own, so the rule of shares took it for other work of the tenant, and demanded that as much again stay free.
The draft waited for its own rows to go. Its size without them would have fitted an idle node, so the answer was 429.

How much is read early depends on how the table's runs happen to be merged, which is why the tests seldom failed. An idle table isn't merged further, so every retry met the same state.

Reading the other charges of a write showed three more faults of the kind.

| Fault | Effect |
|---|---|
| A request was found too large by what its whole commit held | A small edit could get 413 for the size of those before it, and that stayed its key's outcome |
| Rows that were read again, after the table got another file, stayed charged beside the new ones | Up to three times the charge |
| A draft's charge ended only after its writes were answered | The sender's next request could meet it |

## Fix

Rows that were only read give way: a commit's first request lets go of them before it waits for room. So whether it fits depends on what it writes. A later request that finds no room ends the commit, and is the first of the next.
Outdated rows end their charge, and a draft ends its own before it answers.

## Test

`LoneEditsTest`, all of whose three cases fail without the fix. It steps through sizes of the budget, so it doesn't depend on one layout. The charge for outdated rows has no test of its own.
