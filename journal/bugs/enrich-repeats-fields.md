# `almanac enrich` wrote its fields twice

Names: reports4-6
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

An event that was enriched again had two `hosts_row`, the old one first, and kept an old `hosts_error`.

## Cause

Fields were only appended.

## Fix

A lookup's four fields are cut from the event first. A command whose lookup would replace a field that it reads is refused.

## Cost

An event's own field of such a name is lost, where it used to be repeated.

## Test

`EnrichmentTest.fieldsOfAnEarlierRunAreReplaced`, which failed before.
