# The page showed no row while no builder ran

Names: page-10
State: fixed

## Who found it

A model that used the page of 0.2.0 in Chromium, as a person would. Another model fixed it.

## How it showed

A table of 13 rows showed advice on idempotency keys, even for a whole key. An upload's Cancel did nothing.

## Cause

A small table was searched in its listing, which a builder makes. The retries that open an upload didn't hear of a cancellation.

## Fix

If the listing is unavailable, Find looks the key up in a copy. Cancel ends the retries of every step before the commit.

## Cost

None.

## Test

In `finding.js`, "finds and edits a row by its key while no builder answers". In `refusals.js`, "cancels an upload that no builder takes".
