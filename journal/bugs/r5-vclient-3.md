# `--from` lost the caller's variables whose names the launcher uses

Names: r5-vclient-3, r5-vsync-2
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

With `export options=--archived`, `--from 'sh dump.sh $options'` ran without the option, and committed other rows.

## Cause

A variable that came from the environment stays exported when a script assigns it, and an array is not exported at all. [The first fix](r5-client-2.md) missed these.

## Fix

The launcher notes the caller's values first, and puts them back just before it starts Java. It does the same for exported functions and `SHELLOPTS`, which the next tester found (r5-vsync-2).

## Cost

None.

## Test

`UploadTest.aCommandGetsTheCallersVariablesThoughTheLauncherHasTheirNames`, which fails without the fix. It takes the names from the scripts, so it notices a new one. `aCommandGetsTheShellOptionsAndFunctionsThatItsCallerExports` has the rest.
