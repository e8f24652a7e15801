# The Java example rounded its events' decimals

Names: conn4-4
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

`1767803481.123456789` left as `1.7678034811234567E9`, and `9.50` as `9.5`.

## Cause

It wrote each event anew from a tree whose fractions are doubles.

## Fix

It adds its fields to the event's own text, as the Node example does. There is no other example.

## Cost

None.

## Test

`bin/test-clients` runs both on the examples' events, which have decimals now.
