# The Node example looked up a rounded key

Names: r3-client-5
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

An event whose host was the number 9007199254740993 got the row of 9007199254740992.

## Cause

`JSON.parse` rounds such numbers.

## Fix

The example reads an event's numbers as their texts.

## Cost

It parses each line twice.

## Test

`bin/test-clients` runs both examples on `examples/events.jsonl`, which has such an event.
