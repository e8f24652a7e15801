# `remote_zones` took names that no zone can have

State: fixed

## Who found it

An independent tester, which is a model. It also fixed it.

## How it showed

`cluster init` accepted `remote_zones=eu us` and `eu;us` beside the zones `eu` and `us`. Neither zone would have been remote.

## Cause

The setting was any text. It may name a zone that has no node yet, so nothing held it against the nodes.

## Fix

Each name must have a zone's form. A misspelt name of that form still passes, and shows only in the status's `remote`.

## Test

`KnownSettingsTest.aRemoteZoneWithANameThatNoZoneCanHaveIsRefused`, which failed before the fix.
