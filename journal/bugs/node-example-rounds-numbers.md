# The Node example rounded its events' numbers, and ended at an event without a host

Names: a lead of conn3
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

A trace id of 64 bits came out changed, and an event without `host` ended the program. The Java example did neither.

## Cause

It wrote each event anew from `JSON.parse`, and sent `undefined` as a key. No test ran it.

## Fix

It adds its fields to the event's own text, and looks a missing host up as an empty key.

## Cost

None.

## Test

`bin/test-clients` runs it on the examples' events, which have both cases now.
