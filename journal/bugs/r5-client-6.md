# The Java example cut an event in two at a carriage return

Names: r5-client-6
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A line with a lone carriage return left the Java example as two lines, and was not enriched. The Node example kept it whole.

## Cause

`BufferedReader.readLine` ends a line there too.

## Fix

The example splits at line feeds itself, as [the other one does](r4-client-4.md).

## Cost

None.

## Test

`bin/test-clients` has such a line, and fails without the fix.
