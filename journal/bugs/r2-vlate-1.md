# Three empty store folders that 0.1.0 had opened take writes after the upgrade

Names: r2-vlate-1
State: open

## Who found it

An independent tester of the fixes, which is a model.

## How it showed

Three of four store machines booted without their volumes, and 0.1.0 ran there for 2 s. After the upgrade edits were confirmed, and the real disks were then refused. It is the remainder of [three-empty-stores](three-empty-stores.md).

## Cause

Any folder that an earlier release has opened counts as `INHERITED`.

## Fix

None was tried. To demand an object would refuse the upgrade of a sound cluster with many store nodes and few objects, so the check needs the map's objects.

## Cost

None.

## Test

`AdmissionTest.folderThatAnEarlierReleaseOnlyOpenedIsNotInherited`, an expected failure.
