# Saved edits were called refused once their token had ended

Names: java4-5
State: fixed

## Who found it

A model, as a tester of 0.4.0.

## How it showed

The replies to `almanac apply` were lost, and the token was revoked. The rerun said "0 saved, 3 refused" and exited with 1.

## Cause

`ManyEdits` took an edit for a first sending unless a result in that very call had left it open.

## Fix

An edit may be a retry if its key is the caller's own, if its object was sent before, or if a reply of its request was lost. A refusal that is given before anybody looks at the key then gives `Unknown`, as in `Outcome.ofRetry`.

## Test

`editThatMayHaveBeenSentBeforeIsRefusedOnlyByWhatSpeaksForItsKey` and `deletedTenantSaysNothingOfAnEditWhoseReplyWasLost` in the client's `ManyEditsTest`. Both failed without the fix.

## Cost

A first run of `almanac apply` with a wrong token, a forbidden table or a missing tenant exits with 8 and not 1, since it can't know that it is the first.
