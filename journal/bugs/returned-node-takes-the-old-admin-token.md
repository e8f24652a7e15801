# A node that missed a rotation took the old admin token

Names: r3-ops-2
State: fixed

## Who found it

A tester, which is a model. Another model fixed it.

## How it showed

A node was away and had been replaced while the admin token was rotated. Once it was back, the old token read current rows there, and the verdict was `ok`.

## Cause

The rotation left the node out without a word. It notes the old token's end in the map, but only writes looked at that.

## Fix

Every check of an admin token looks at it. A node without a map has its elders look. The verdict names a node whose token is old, and both rotations name those that they leave out.

## Cost

One more read of the mirror for each check of an admin token. Such a node takes no admin token until it gets the new file. The fix brought old-admin-token-stops-forwarding.md.

## Test

`RevocationsTest.nodeThatMissedARotationRefusesTheOldAdminToken`, which failed without the fix, `StrandedNodesTest.learnsThatItsAdminTokenWasReplacedBeforeItForwardsAnything` and `VerdictTest.nodeThatMissedARotationIsNamed`.
