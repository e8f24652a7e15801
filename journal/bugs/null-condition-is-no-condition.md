# A condition that was null was no condition

Names: java4-8
State: fixed

## Who found it

A model, as a tester of 0.4.0.

## How it showed

`almanac get --json` prints `"etag": null` for an absent row. A script passed that to `almanac apply` as `if_match`, and overwrote a row that a colleague had saved meanwhile.

## Cause

`Fields` took a JSON null for a field that is left out. `WriteOptions.ifMatch` took null and sent it on.

## Fix

`Fields.ofObject`, which reads every route's JSON, refuses a null `if_match`, `if_absent`, `unchanged_since`, `tenant_id`, `base` or `on_conflict` with 400. `WriteOptions` throws on a null ETag or idempotency key. The page sends a `base` or `unchanged_since` that has no value for the cluster to refuse, where it left it out. The command line's options can't be null, and `apply` sends its lines as they are. A null `min_version` guards no write, and is still none.

## Test

`conditionThatIsNullIsRefusedByEveryRoute` in the command line's `ManyEditsTest`, and `conditionOrKeyThatIsNullIsRefused` in the client's. Both failed without the fix. The page's part has no test, since no way to such a value is known there.

## Cost

A program that writes null for the conditions it doesn't use must leave them out.
