# A column such as `name:en` couldn't be searched beside `name`

Names: r1-client-6
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

`where=name:en:Munich` got `unknown_column`, whatever the value.

## Cause

A text with two readings was refused, and nothing could say where the name ends. The Java client joined name and value with a bare colon.

## Fix

The longest name that fits is meant, and quotes, as in `"name":en:x`, say otherwise. The Java client adds them wherever a name or a value has a colon.

## Cost

Such a condition from the new Java client needs an upgraded cluster.

## Test

`FindingTest.columnWhoseNameStartsWithAnothersCanBeSearched`. The tester's script showed the refusal before the fix, and passes now.
