# `almanac enrich` passed some events without their lookups

Names: reports4-4, reports4-5
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

An event with `NaN`, half of a surrogate pair in a name, or very deep or long values got no row and no error. So whoever could put text into an event decided whether it was looked up.

## Cause

The whole line went through a strict parser, and any exception meant that it was no event.

## Fix

`EventScanner` reads only the fields that are asked for. Of the others it heeds quotes and brackets. Raising the parser's limits would not do, since it takes memory for each level of depth.

## Cost

Some lines that aren't quite JSON now get rows. With all the fixes of the command, 1.5 million events with two lookups took 10 to 14 s of CPU, against 9 to 15 s before, in three runs of each on a busy machine.

## Test

`EnrichmentTest.nothingElseInAnEventKeepsItFromItsRow`, which failed before. The older test that expected `NaN` to be no event has a malformed object in its place.
