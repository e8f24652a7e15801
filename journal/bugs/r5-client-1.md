# `--from` and `Csv.ofOutput` committed the start of a command's output

Names: r5-client-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

A dump script sent its output through `exec > >(filter)`. The upload replaced the table with about 96,000 of its 100,000 rows, and exited with 0.

## Cause

When a process exits, Java takes what is waiting in its output pipe, and closes that. The filter was still writing, and died unseen.

## Fix

`cat` reads the command's output, so it ends only once every writer has closed it. Both exit codes are checked. Nothing else in the product reads a process's output from a pipe.

## Cost

One more process and copy of the bytes, and the Java client needs `cat` except on Windows, which was not tried. A command that leaves a daemon on its output never ends, as in a shell's pipeline. Nor does a shell see the exit code of such a filter, so one that fails goes unnoticed.
On early builds of Java 17 the fix [leaks descriptors](r5-vclient-6.md).

## Test

`CommandOutputTest`, which fails without the fix.
