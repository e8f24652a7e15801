# The web page took a proxy's reply for the cluster's

Names: conn2-3
State: fixed

## Who found it

An independent tester, which is a model. A model reproduced and fixed it.

## How it showed

A proxy answered one poll of a committing upload with 404. The page said "The upload stopped", and the table was replaced. In the tests, a saved edit got "Couldn't save", any JSON with status 200 confirmed a write, and any 200 was saved as an export.

## Cause

The page went by the status alone, and took any refusal of a poll for the upload's.

## Fix

As in the Java client, an error is Almanac's only if it has a code of Almanac's form, a write's success only if it has the expected field, and an export only with `Almanac-Version`. Any other reply is retried, except a 413. The page says that the outcome isn't known after a proxy's 413, a 507, a refused poll, or a token's refusal that follows an open attempt. Previews and the steps before an upload's commit change nothing, so they just fail. A revoked token still leads straight to the sign-in form, which says nothing of writes under way.

## Cost

A proxy's lasting refusal takes ten attempts before the page asks, and a file is sent for each.

## Test

The browser tests in `proxies.js`. All failed before, except the one that keeps a 413 from being retried.
