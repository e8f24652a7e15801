# The page's Save overwrites a colleague's setting without asking

Names: setting-overwritten-unasked
State: fixed

## Who found it

A model, which compared docs/web.md with the code. Another showed it in Chromium against a real node.

## How it showed

The page's `PATCH` of `settle_hours` was held back while a colleague saved another value. The page said "Settings saved", and the colleague's value was gone.

## Cause

The page read the settings and compared them itself. `PATCH T` took no condition, so nothing saw a change between that read and the commit.

## Fix

`GET T` gives `settings_tag`, a hash of the settings, and `PATCH T` takes it as `If-Match`. The committer compares it, and its refusal depends on the record too, since its mirror may be behind. On a 412 the page reads again, and asks only about a setting that both have changed. A retry keeps its key, so the page needs no rules of its own for retries.

## Cost

None. Settings that were changed and changed back have their old tag.

## Test

In `slips.js`, "asks about a setting that a colleague saves while the request is on its way". `AccessTest.settingsChangeOnlyIfTheyStillHaveTheTagThatWasRead` and `LaggingMirrorTest.aConditionOnSettingsIsNotDecidedByWhatTheCommitterHasSeen`.
