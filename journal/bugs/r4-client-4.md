# The Node example cut an event in two at U+2028

Names: r4-client-4
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

On Node 26, an event with that character in a text came out as two lines of broken JSON.

## Cause

Recent releases of `node:readline` end a line there.

## Fix

The example splits at line feeds itself.

## Cost

A lone carriage return no longer ends a line. JSON Lines has none.

## Test

`bin/test-clients` runs both examples on `examples/events.jsonl`, which has such an event. Without the fix it fails only on a recent Node.
