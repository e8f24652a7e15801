# Lookups in a review, and followed names, aren't charged to their tenant

Names: rights4-2, rights4-3, rights4-4
State: open

## Who found it

An independent tester, which is a model.

## How it showed

- **rights4-2.** A few lookups of 10,000 IPv6 addresses in a review held up another tenant's small upload for 30 s or more.
- **rights4-3.** One connection followed 200,000 names that were no tables, and took 94% of a node's budget. Other tenants got 429.
- **rights4-4.** Lookups in a review passed `keys_per_second`, counted in no usage, and had no limit of 64 MiB.

## Cause

`ReviewRoutes.lookup` reaches neither the rates nor the usage. Each address becomes 129 candidate keys, which `ReviewedRows` and `KeyedRows` sort without taking turns.
`Followers.topic` puts most of a topic's bytes on one charge for the whole node, which grows as a lone request may.

## Fix

None was tried.

## Test

`FollowersTest.oneTenantsFollowsTakeAtMostTwoThirdsOfANodesBudget` shows rights4-3, and `ReviewsTest.lookupsInAReviewAreHeldToTheTenantsRate` the rate of rights4-4. Both are expected to fail.
No test shows the stall of rights4-2, but only that no limit holds those lookups back.
