# A node went back in versions after a rotation of the secret

Names: oper4-4
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

After a rotation, a serving process that restarted in an outage answered version 1, where its predecessor had forwarded version 4.

## Cause

The proof kept each floor at a place that was hashed with a seed from the secret.

## Fix

It is hashed with a constant. The proof's format has a new number, so the proofs of 0.4.0 count for nothing. No other use of that seed outlasts a process without being stored beside its hashes.

## Cost

The first start of this release can't go on in an outage, and nor can the first after going back. Users can choose names that share a place, which only raises floors.

## Test

`FloorsTest.floorOutlastsARotationOfTheSecret` failed without the fix.
