# A revoked manager's tokens went on working

Names: tokens-outlast-their-manager
State: fixed

## Who found it

A model, by reading the manual. Another fixed it.

## How it showed

Whoever had a leaked `manage` token could make a `write` token, and keep writing after the leak was revoked.

## Cause

It was designed so, to let a manager be replaced.

## Fix

They are revoked with it, unless `keep_issued=true`. See [the design](../token-lease.md#a-managers-tokens).

A third model took up what was left.

- **A leaked admin token.** `cluster rotate admin-token --leaked-since TIME` revokes, once the old token can make no more, all that the admin has made since then, with their own tokens. A plain rotation ends by saying that those go on working, and how to end them.
- **0.3.0's managers.** A manager that 0.3.0 had revoked kept its tokens even if it was revoked again. A second revocation now ends them, as it does after one with `keep_issued`. The upgrade itself still ends none.

No default can do this. The intruder's requests are the same as the admin's, and nothing in the cluster knows when a token leaked.

| Way | Why not |
|---|---|
| Revoke all at each rotation | A routine rotation would stop every tenant |
| Revoke what the old token made | That is every token, until the second rotation |
| Suspend them instead | A suspension isn't announced to nodes whose mirror has stopped, and one `token resume` would bring the intruder's back |

An intruder who knows the idempotency key under which the admin made an earlier token can be shown that token again, until the rotation. Random keys, which the client and the command line make, rule that out.

## Cost

The admin's own tokens since that time end too. They are revoked one request at a time.

## Tests

Three in `RevocationsTest`, one each in `RightsTest` and the browser, the simulation's `Revoker`, and the checker's tokens.
`RevocationsTest.tokensOfAManagerThatAnEarlierReleaseRevokedStayUntilItIsRevokedAgain` replaces a test of the faulty behaviour, and failed without the fix. `RotationTest.whatTheOldAdminTokenBeganOrMadeSinceItsLeakEndsWithTheRotation` runs on a real node.

## After its testing

A tester, which is a model, showed that `--leaked-since` missed the tokens of a manager that was revoked with `keep_issued` (try-backups-1). `LeakedAdminToken` took its suspects from the list of tokens, which leaves out ended ones.

Another model fixed that. Once the admin's tokens are revoked, the command lists the tokens again, and revokes each that was made since the leak by a manager that is not listed. A single list would not do, since a manager could make a token and revoke itself between two pages.
No list tells when a revoked manager was made. So the cost is that one from before the leak loses the tokens that it made after it. The test in `RotationTest` now has both kinds of manager, and failed without the fix.
