# A warning of Java kept `almanac node` from starting

Names: ops6-1
State: fixed

## Who found it

The tester of the operator's tools. Testers and fixers are models.

## How it showed

With `-XX:+UseLargePages` on a machine without them, `bin/almanac` ran the warning as the node's command.

## Cause

Java prints its own warnings to standard output. They would have entered an export or `--json` too.

## Fix

`bin/almanac` sends them to standard error.

## Cost

None.

## Test

`WithoutClusterTest.javasWarningsStayOutOfTheOutput`.
