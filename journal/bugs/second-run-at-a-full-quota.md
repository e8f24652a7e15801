# A second upload past a full quota exited 8

Names: try30-1
State: fixed

## Who found it

A tester of the fix of try27-1. That fix caused it. Testers and fixers are models.

## How it showed

The first run exited 5, and later ones said that the upload may be saved.

## Cause

The bookmark is saved before the opening, and outlived its refusal.

## Fix

It is removed when a first opening is refused.

## Cost

None.

## Test

`UploadTest.everyRunAtAFullQuotaIsRefused` failed before the fix.
