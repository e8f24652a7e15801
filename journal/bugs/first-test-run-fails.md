# The first run of the tests could fail on a new machine

Names: first-test-run-fails
State: fixed

## Who found it

A model, once, with an empty Maven repository. A model fixed it.

## How it showed

`.ci/run` failed before any test, since Maven had lost `jqwik-1.9.3.pom.part`. The second run passed.

## Cause

`bin/test` ran many Mavens at once, some with several threads, and all downloaded into one repository. Maven 3.8 doesn't lock it.

## Fix

One Maven first fetches the plugins and libraries. After that only one step at a time may download: the build, and then the clients' tests. All others run with `--offline`.

## Cost

About 15 s in each run.

## Test

The race was not replayed. `.ci/run` was run with an empty repository. A step that lacks something now fails each time, where it raced.
