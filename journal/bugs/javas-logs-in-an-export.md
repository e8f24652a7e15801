# Java's log lines got into an export

Names: report-8
State: fixed

## Who found it

An independent tester, which is a model. A model fixed it.

## How it showed

With `-verbose:gc` in `JAVA_TOOL_OPTIONS`, an export had log lines above its header. With `-XX:+UseG1GC` there, no command started.

## Cause

`-Xlog:disable` doesn't reach what Java prints before it reads that option, or what it turns on afterwards. Java also refuses two collectors.

## Fix

Where any variable gives Java options and the output is no terminal, `bin/almanac` points Java's descriptor 1 at standard error, and the command writes to another descriptor. `bench` is left as it was.
Filtering the options was rejected: `-XX:+PrintVMOptions` and a mistyped `-Xlog` printed too, and agents and option files can't be listed. Unsetting the variables would lose proxies and trust stores.

Of several collectors, the one that Java reads last stays on, for the command line and for nodes.

## Cost

The command line sets a private field of `FileDescriptor`, under `--add-opens`.

## Test

`WithoutClusterTest.javasOptionsFromTheEnvironmentChangeNoOutput` and `NodeLaunchTest.aCollectorThatIsSetForAllJavaProgramsLeavesANodeWithOne`.
