# Lookups in a review, and followed names, weren't charged to their tenant

Names: rights4-2, rights4-3, rights4-4
State: fixed

## Who found it

An independent tester, which is a model. It also read the leads below, which another model fixed with the rest.

## How it showed

- **rights4-2.** A few lookups of 10,000 IPv6 addresses in a review held up another tenant's small upload for 30 s or more.
- **rights4-3.** One connection followed 200,000 names that were no tables, and took 94% of a node's budget. Other tenants got 429.
- **rights4-4.** Lookups in a review passed `keys_per_second`, counted in no usage, and had no limit of 64 MiB.

## Cause

`ReviewRoutes.lookup` reached neither the rates nor the usage. Each address became 129 candidate keys, and a round sorted 132,000 of them twice, once in its task. Nothing took turns, or saw that a client had gone.
`Followers.topic` put most of a topic's bytes on one charge for the whole node, which grew as a lone request may.

## Fix

| What | Now |
|---|---|
| Lookups in a review | A round has 32 addresses, whose candidates are made once and off the task. A tenant has one round at a time. Rows are charged as they come, and have a lookup's limits |
| Their rate and usage | `Lookups.charged`, also for `history/lookup` |
| Followed names, and `tenant/*` of unknown tenants | Each has a charge of its own under its first follower's share, which stops at half of the budget |
| `FOLLOW`'s errands | An `UNFOLLOW` takes its errand out of the line. Starts have their own places, and give them up after 100 ms |
| `changes?rows=true` | Those who ask at once share a comparison, and a tenant has two large ones at a time. One ends 2 s after its last client |
| 1,000 edits in a `POST /v1/edits` at 100 a second | The tenant's first edit is judged, and the others are owed, as the manual says |

The three scripts print RIGHT. The other tenant's uploads took 0.1 s at most, and the follower held 50% of the budget. [Waiting holds no place](../waiting-holds-no-place.md) has the reasons, and the other routes.

One lead was left: a review that doesn't fit its builder's cache is built again at each lookup, in a slot that is charged. Whether that writes objects outside the quota was not examined.

## Cost

A tenant, or all the tokens for all tenants together, can follow about half as many tables at one node as before: 19,000 with the smallest heap. One tenant's lookups in reviews no longer run side by side.
`history/lookup` counts toward `keys_per_second`.

## Test

- `FollowersTest.oneTenantsFollowsTakeAtMostTwoThirdsOfANodesBudget` and `namesThatWaitForThePointerServiceHoldUpNoOtherFollower`
- `ReviewsTest.lookupsInAReviewAreHeldToTheTenantsRate` and `lookupInAReviewHasTheLimitOfAnyLookupsRows`, and `UsageTest.keysOfLookupsInAReviewAndInTheHistoryAreCounted`
- `LongReadsTest`, and `LargestInputsTest.quietTenantIsNeverRefusedBesideAnothersLargestReviewsChangesAndFollows`
- `ManyEditsTest.requestOfAnySizePassesARateAndIsPaidForAfterwards`. The simulation's `editPastTheRateHoldsBackOnlyItsTable` asserted a refusal in the middle of a request. It now asserts the same of the request after it.

No test shows that an `UNFOLLOW` takes its errand back.
