# A builder that lagged still knew the last file after a merge

Names: r2-core-4
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

Just after a merge was saved, `GET T/last-file` said `known: true`, with the former file's digest.

## Cause

The route answered from the builder's mirror of the map, without a barrier.

## Fix

It passes a barrier first.

## Cost

One round trip to the pointer service before a large upload. Without that service the route gets 503, as the upload would.

## Test

`DifferencesTest.builderThatLagsKnowsNoLastFileAfterAMerge`.
