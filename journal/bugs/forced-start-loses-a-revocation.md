# A forced start brought a revoked token back

Names: forced-start-loses-a-revocation
State: fixed

## Who found it

A model, by reading. Another model showed it in the simulation, and fixed it.

## How it showed

A token worked again after a forced start from a map that lacked its revocation. An open connection also kept a token whose making was lost, which could no longer be revoked.

## Cause

A recovery suspends all tokens for this reason, and a forced start didn't. A grant without a record counted as valid if the admin had made it.

## Fix

A forced start suspends them too. A grant without a record holds only on a borrowed map. [The design's page](../forced-start.md#tokens) has the options.

## Cost

After a forced start, all tokens but the admin's get 401 until `almanac token resume`.

## Test

`OlderMapTest.tokenWhoseRevocationMayBeLostWorksOnlyOnceItIsResumed` and `connectionLosesATokenWhoseMakingWasLost` failed without the fix. `ForcedStartTest` checks the first on real processes.
