# An export put another container's half-written draft in place

Names: r4-client-1
State: fixed

## Who found it

An independent tester, which is a model. Another model fixed it.

## How it showed

Two containers exported to one file on a shared volume. One exited with 0, and the file was cut or empty.

## Cause

The draft was named after the process's id, which is 1 in every container.

## Fix

Each process draws a random name. No other file of the product is named by a process's id, except the launcher's list of classes, which only saves time.

## Cost

A container that is killed during an export leaves a hidden draft, which its next start no longer removes. That was already so outside containers.

## Test

`UploadTest.anExportLeavesTheDraftOfAnotherContainersProcessWithItsIdAlone`, which fails without the fix.
