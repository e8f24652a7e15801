# The Java example looked up 10.1 for the number 10.10

Names: r3-vclient-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

It gave another key's row. After the fix of [r3-client-5](r3-client-5.md), the two examples also differed.

## Cause

It read the number as a double.

## Fix

It takes a value's own text. Both examples take a list or an object for no key.

## Cost

It parses each line twice.

## Test

`bin/test-clients` runs both examples on `examples/events.jsonl`, which has such an event.
