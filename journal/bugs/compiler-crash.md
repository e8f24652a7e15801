# The JDK's compiler crashed a serving node

Names: known row 3
State: fixed

## Who found it

The project's own records. A model fixed it.

## How it showed

Twice on Temurin 25.0.3, some minutes after a start. It was not reproduced here.

## Cause

JDK-8376104: `MemNode::optimize_memory_chain` can kill the node that called it. In HotSpot's source, read at JDK 18, the branch that rewrites the graph runs only for objects that escape analysis has singled out.

## Fix

Nodes start with `-XX:-DoEscapeAnalysis` on 25 before 25.0.4 and 26 before 26.0.2. Those bounds are inferred from the dates of the backports, and the choice of option from reading; no crash was replayed with or without it.

## Cost

More short-lived garbage on those builds.

## Test

`NodeLaunchTest.escapeAnalysisIsOffWhereItCanCrashANode` checks the option only.
