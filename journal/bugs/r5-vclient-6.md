# On early builds of Java 17, `Csv.ofOutput` leaks a descriptor at each attempt

Names: r5-vclient-6
State: open

## Who found it

An independent tester, which is a model.

## How it showed

On OpenJDK 17.0.3 with a limit of 256 descriptors, call 204 failed with "Too many open files". 17.0.15 and 25 don't leak.

## Cause

[The fix of a loss](r5-client-1.md) uses `ProcessBuilder.startPipeline`, which has that bug there (JDK-8289643). Its mend was sent to Java 17 in May 2024.

## Fix

None was tried. Java gives no way to close that descriptor. A shell could make the pipe, but changes the command's environment, which [has lost rows too](r5-vclient-3.md).

## Cost

None.

## Test

None, since the tests run on no such build. It is listed with [the other remainders](remainders-of-0.4.0.md).
