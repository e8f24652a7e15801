# `--from` ran its command in another locale than the caller's

Names: r5-client-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

In the C locale, `--from "grep -v '^#' latin1.csv"` lost every row with an umlaut, and exited with 0. The same command in a pipe kept them.

## Cause

`bin/almanac` sets `LC_ALL=C.UTF-8` for Java's sake, and the command inherited that. So it did `JAVA_HOME`.

## Fix

The launcher passes the caller's values of both, and the command gets those. Its own variables were [mended next](r5-vclient-3.md).

## Cost

None.

## Test

`UploadTest.aCommandRunsWithTheCallersLocaleAndJava`, which fails without the fix.
